package wan

// # The WAN model
//
// One process runs an HTTP CONNECT proxy for each region. It accepts only the addresses in
// `cluster.yaml`, and follows changes to that file, so a node added there can be launched with
// `local start`. It relays byte streams, not packets, and shows each condition as TCP would show it
// to an application.
//
// Condition: model
//   - Round trip: Half of it each way. Opening a connection takes one round trip.
//   - Loss: A lost packet delays everything behind it on its connection: by one round trip on a
//     busy connection, and by at least 200 ms more on a quiet one.
//   - Bandwidth: The limit applies each way, to all connections of the link together. Busy
//     connections get equal shares.
//   - Buffers: A connection has at most 4 MiB in flight each way.
//   - Partition: Nothing crosses, not even a reset. After healing, the connections that both ends
//     have kept open resume.
//   - Killed process: Bytes that were still waiting for the link are lost, and the peers see the
//     connection close.
//
// Not modelled: slow start and congestion control (loss adds delay, and costs throughput only
// through the 4 MiB limit), header overhead, jitter, retransmission backoff and keepalive timeouts
// during a partition, and power loss (`kill` leaves the page cache intact).
