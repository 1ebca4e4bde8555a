package clusterstate

import "github.com/epochvol/epochvol/internal/eventloop"

// The priorities of the jobs that share State.Slicer. A job whose time grows with the number of groups
// awaits its turn between steps, so that polls and short commands never wait for more than one slice.
const (
	// PriorityCache applies the quorum's updates, for which every commit and every command waits.
	PriorityCache eventloop.Priority = iota
	// PriorityRecovery ends epochs. Clients wait for it.
	PriorityRecovery
	// PriorityBackground is for placement, summaries and listings, which take turns.
	PriorityBackground
)
