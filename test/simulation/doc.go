// Package simulation runs the production replication engine, coordinator and store of a whole cluster on one
// thread, in virtual time, with simulated clocks, networks, disks and quorum. One seed decides everything.
//
// The environment is in simulation, process, network, node and controller; what happens to it is in client,
// administration and faults; the checks are in model, epochs, replicas and liveness. docs/testing.md shows how to run it.
package simulation
