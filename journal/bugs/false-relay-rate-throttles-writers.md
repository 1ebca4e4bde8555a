# A false relay rate throttled healthy owners

**Found by** independent tests of the protocol and of partial network faults.

**How it showed.** After `volume verify` and a link cut, a writer got 0.06 of 5 MB/s for a minute. With the standby behind an MTU black hole, a writer kept 2 to 4% of its rate.

**Cause.** Digests counted as transfers without bytes, which gave a rate of 4 KiB/s. The throttled rounds were then too short for a new measurement. A relay that moved nothing reported the same rate, and still counted as working.

**Fix.** Only calls that transfer data are measured. A short transfer is a lower bound of the bandwidth, and replaces a lower measurement. A relay below 1/32 of the minimum link rate, about 16 KB/s, counts as an unreachable standby. The minimum itself was not used, since the throttle still bounds the recovery time at a tenth of it.

The two cases then gave 4.75 MB/s, and 44 writes/s against 42 before the fault.

**Cost.** Behind such a relay the backlog grows, as it does while the standby is down.

**Tests.** `TestSlowDigestIsNoMeasurementOfTheLink`, the last phase of `TestRateMeterMeasuresOnlyLongTransfers`, and the simulation's `TestStandbyThatReceivesOnlySmallMessagesDoesNotSlowWriters`.
