package flow

// exceedsNodeLimit reports whether a link with linkBytes must wait, on a node with nodeBytes.
//
// A node's links share their bandwidth, so after a fall the lag follows the sum of their backlogs.
// That sum stays MinBudgetBytes below the sum of their budgets. The reserve covers costs that do
// not shrink with the rate: resent chunks, and the error that one large write adds to a rate.
//
// A link may always hold what its measured delays need. Its rate can therefore grow, and a silent
// link cannot stop the others.
func (l *Link) exceedsNodeLimit(linkBytes, nodeBytes uint64) bool {
	baseFraction := float64(l.roundTrip+3*l.queueDelay) / float64(BudgetTime)
	baseBytes := MinWindowBytes + uint64(baseFraction*float64(max(l.measuredBudgetBytes, l.sampleBudgetBytes)))
	return l.isRemote && linkBytes > baseBytes && nodeBytes > l.node.getLimitBytes()
}

func (n *Node) getLimitBytes() uint64 {
	return max(subtractSaturating(n.measuredBudgetBytes, MinBudgetBytes), MinBudgetBytes)
}

// getBacklogBytes counts an exposed write once, even if both the standby and the witness lack it.
func (n *Node) getBacklogBytes() uint64 { return n.exposedBytes + n.unexposedBytes }

func (l *Link) updateNodeBacklog() {
	var unexposedBytes uint64
	if l.isRemote {
		unexposedBytes = subtractSaturating(l.GetInFlightBytes()+l.load.UnsentBytes, l.load.ExposedBytes)
	}
	replaceTerm(&l.node.unexposedBytes, l.unexposedBytes, unexposedBytes)
	l.unexposedBytes = unexposedBytes
}
