package e2e_test

// # Running the tests
//
// `test/e2e` drives the real binary, with one local cluster for each test and one test at a time
// for every four cores. By default the tests assert the promises and only log their times, at a
// load that depends on the number of cores. `go test -v -timeout 60m ./test/e2e -targets` runs them
// one at a time at full size, up to 4,000 volumes, and also fails on a missed time or throughput
// target.
//
// With `-race` and without `-targets`, the tests that call `startRaceCheckedCluster` also run their
// nodes, controllers and `attach` under the race detector, and fail on its reports. The other tests
// use a binary without it, which needs less memory and CPU time.
//
// The tests `TestLoaded...` fail, slow down or drain a node under load. As root, with PostgreSQL
// and `nbdfuse` installed, they also run pgbench through `attach`.
//
// The tests in `partial_network_faults_test.go` give each process its own network namespace, which
// needs root. With nftables they block a port, cut single hosts off, and drop full-size packets.
//
// The tests `TestKernelDevice...` boot Debian's kernel, systemd and udev under QEMU's software
// emulation, with the package's unit and udev rules. They need neither root nor KVM. Their first
// run downloads Debian 12's packages with `apt-get` into `~/.cache/epochvol-guest`. Each test names
// Linux 6.1 or 6.12, and `-guest-kernel linux-image-6.12-cloud-amd64` selects one for all.
//
// `scripts/postgres-failover sync|async [kill|partition]` needs root. It runs pgbench on ext4
// through the loss of a region, and then checks the filesystem, the database and every acknowledged
// commit.
//
// Variable: effect on `go test ./test/e2e`
//   - `EPOCHVOL_TEST_LOG_DIRECTORY`: Where the logs of a failed test are kept. The default is the
//     temporary directory.
//   - `CI`: A missing program, such as `fio` or `chromium`, fails its test instead of skipping it.

// # Random faults on real processes
//
// Each seed is a local cluster that gets 25 faults under a recorded load. The default is 8 faults.
// It kills, pauses, wipes and restores nodes, controllers and regions, cuts and degrades links, and
// changes clocks, during moves, snapshots and resizes. Failures that lose no disk also overlap.
// Every fourth seed has more load than its links carry. After each failure the cluster must heal by
// itself, and at the end the history must pass the checker. A seed fixes the schedule, but not the
// cluster's timing.
//
//	go test ./test/e2e -run TestRandomFaults -v -timeout 30m -fault-count 200 -fault-seed 1
