package transfer

// CountCorruptBlocks records the outcome of a repair that did not go through RepairBlock.
func (m *Manager) CountCorruptBlocks(corruptCount, unrepairedCount int) {
	m.metrics.CorruptBlockCount += uint64(corruptCount)
	m.metrics.RepairedBlockCount += uint64(corruptCount - unrepairedCount)
	m.metrics.UnrepairedBlockCount += uint64(unrepairedCount)
}
