package eventlog

// # Resuming
//
// The quorum stores each event in the transaction that makes the change. An election or the loss of
// a region therefore neither skips nor repeats an event. `--follow` turns to another controller
// within 1.3 s of silence, and fails once none has answered for `--retry-timeout`.
//
// The quorum keeps the newest 32 MiB of events, which is more than 100,000 failovers. The command
// fails if it would miss events, because the cursor is older than that or the quorum was rebuilt.
// Follow from the present, and then read the state with `epochvol volume list`.
//
// A controller that is not active forwards for 256 readers at once, and answers `unavailable` to
// more.
