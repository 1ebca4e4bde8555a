// Package quorum holds the embedded etcd member, the schema of its keys, and its transactions.
package quorum

// Condition holds if Key was last modified at Revision. Revision 0 means that Key is absent.
type Condition struct {
	Key      string
	Revision int64
}

// Change puts Value at Key, or deletes Key if IsDelete.
type Change struct {
	Key      string
	Value    []byte
	IsDelete bool
}

// Transaction applies all of its Changes if all of its Conditions hold, and otherwise none.
type Transaction struct {
	Conditions []Condition
	Changes    []Change
}

// Outcome is the result of one Transaction. If Err is not nil the transaction may still commit.
type Outcome struct {
	IsCommitted bool
	// Revision is the quorum's revision after the transaction was evaluated. With Err, it is one to wait for before a retry, or 0.
	Revision int64
	Err      error
}

// Event is a committed Change.
type Event struct {
	Change
	Revision int64
}

// Update advances a copy of the quorum's state to Revision. It holds whole revisions, in order.
type Update struct {
	// IsSnapshot means that Events holds every key, read linearizably, and replaces the copy.
	IsSnapshot bool
	Revision   int64
	Events     []Event
}
