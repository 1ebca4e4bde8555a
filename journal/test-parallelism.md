# Parallelism of the test suite

A run of `scripts/test` at 585449d failed ten end-to-end tests. It had 32 cores, shared with other work,
at a load of about 150. All times below are single runs under such a load.

## Cause

All load generators run in the test process, under the race detector. By `/proc/PID/task/*/schedstat`,
its threads had run for 1,031 s and waited for a core for 9,079 s. With scheduler autogroups, each
cluster process (about 140, each in its own session) has the same weight as all test binaries together.

- Six tests failed because the harness did not read a finished command's output within 1 s.
- Four timed out waiting for the load. In two of them the controller had recovered every group within
  10 s of the fault, and in one the nodes logged that clients sent no NBD option in time.
  For the other two, the evidence is only the wait time of the process.

The simulation ran its table tests one after another, since their parents were not parallel.
The first one took 694 s under the race detector, and 40 s without it.

## Changes

| Change | Result |
|---|---|
| Four cores for a cluster, and `WaitDelay` of 2 minutes | The ten tests passed in one run, two at a time. |
| One seed for a scenario under the race detector; CI also runs four without it | 187 s instead of 694 s for that test. |
| Parallel parent tests | Not measured alone. |
| `nice` and half of the cores for the CPU-bound packages | Not measured alone. |

The duration of the whole suite on an idle machine has not been measured.

A wrong guess was that poisoning makes the simulation slow under the race detector. The top of the
profile is the detector's own checks. Starting cluster processes in the test's session was not tried:
it would move the starvation to the nodes, whose timeouts are shorter.

## The path "optional copy evicted"

Of 1,000 seeds of `TestRandomFaultsOnFullNodes`, 10 evicted a copy, the random replica check saw that in 5,
and 161 unpinned ranges. At 0.5%, 300 seeds miss the path with a probability of 22%, and 3,000 with 3e-7.
The requirement now starts at 3,000 seeds (`-seeds 30000`), and `TestRebuiltCopyGivesItsSpaceToWrites`
checks the evicted replica in every run.

## A quick tier, and the steps of CI side by side

CI took 26 minutes on 32 cores. The simulation has one thread, but ran a second time under the race detector. It now runs once, with every seed, and the linters and packages run beside the tests. One run on 29 shared cores took 16 minutes, of which `test/e2e` took 15. More clusters at once were not tried, since their timeouts are real.

`--quick` first took 192 s on four cores. It now also skips three fleet models and shortens the store's sweeps. The quorum's tests, which mostly wait, take 146 s.

## Longest first

With 0.6.0's features, one run on a machine with a load average of up to 130 showed two tails.

- `TestFleetStaysEvenThroughFailoverAndFailback` takes 59 s, and had not ended after 23 minutes under the race detector, by when its package used 48 GB. The coordinator's model has one thread, like the simulation, so it now runs without the detector. The controller's tests and the end-to-end tests still run the coordinator under it.
- 45 end-to-end tests take a minute or more, the longest 260 s. They started in the order of their files. A free slot now goes to the waiting test with the longest recorded duration.

With both changes, `.ci/run` took 1,475 s from a fresh clone on a quiet machine: 1,291 s for the end-to-end tests, and 1,222 s for the simulation at its lower priority. The end-to-end tests are bound by their eight slots, while about 40% of the CPU time was idle in one sample near the end.
