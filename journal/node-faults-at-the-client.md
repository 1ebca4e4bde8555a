# Node faults, measured at the client

## The client

The client already left a silent owner once a listing named another. Three faults remained, and `client/device_open_test.go` failed for each.

- The polling interval was a tenth of the outage, so 400 ms just when a promotion ends. It now stays at 100 ms for 10 s.
  25 ms was rejected by calculation: the 670 `attach` processes of a large node would make 27,000 calls a second.
- An opening failed if the generation changed before its first connection. It now opens the new generation.
- An opening gave up after the retry timeout of 30 s, and a volume with one local copy needs 31 s. The first fix always waited
  2 minutes. That was wrong: a bad certificate took as long to report. Now the wait is extended only while the cluster
  reports that no owner serves the volume.

## The tests

[measurements-91abe14.md](measurements-91abe14.md#node-faults) has the method. Its figures have since been [measured again](node-fault-stalls.md). At first, the cases with a failed region ran at
commit 235bccc. The others ran at a526b14 with the slow-node moves merged in, before the single admission rule.
The host was contended: in the first run of each series most clusters sustained half the rate of the later runs. The clusters also finish at
different times, which probably explains why the median p99 ratio of the slow-node cases is below 1 (0.37 to 0.84), and flatters the worst ratio.
The killed owner ran after the drain, beside fewer clusters.

## Open misses

No experiment has confirmed the causes below.

- **Volumes whose standby is on a silent node stall for 0.5 to 0.7 s, once 1.3 s.** A killed node closes its sockets, and costs at most 0.16 s.
  A silent standby is replaced by the witness after `flow.SilenceTimeout` (400 ms) plus two round trips, which matches.
  In an earlier series, the stalled volumes of other regions were mostly synchronous ones and the heaviest writer.
- **Other volumes stall for up to 0.6 s.** The stall without a fault is already up to 0.19 s, with 13 processes, the generator and PostgreSQL on 4 cores.
  With a failed region, so with 24 volumes and fewer processes, the same faults stalled other volumes for 0.07 to 0.11 s.
- **A handover pauses the generator's volumes for up to 0.71 s, but `attach` for at most 0.39 s.** [A redirect](handover.md#the-redirect) has since closed this miss. The generator notices a closed
  connection and lists the volume on two timers of 100 ms. Its figure includes a flush, which crosses the WAN on a synchronous volume.
