# Holding the loss window

## Problem
Lag must stay under 5 s on a link of unknown and changing rate, heavy writers must slow down and light ones must not, and nobody may stall
for 0.5 s when the standby dies.

## Options
- **A token bucket at the measured drain rate.** It has no rate at first: 100 ms of a 1 GB/s burst on a 10 MB/s link is 10 s of lag.
- **Limit each node's unconfirmed bytes to 2 s of drain, first in, first out** (the starting design). A light volume's flush then waits behind
  2 s of others' data, and one 32 MiB write on a 5 MB/s link is 6 s of lag by itself.
- **Chosen: delay the acknowledgement, not the sequence.** The window is about acknowledged writes, so a write may be logged at once and
  acknowledged when it is on the wire. The wire holds two round trips plus 200 ms of drain, starting from 512 KiB. Groups take turns in pieces of at least 16 KiB.
  A credit lets writes be acknowledged ahead of the wire, which covers bursts and the half second until the witness takes over.

The witness is started after 400 ms plus two round trips of silence instead of the 1 s that was first planned, so that the credit can be short.

## What failed
end-to-end.md and fleet.md have the runs.

| Symptom | Cause | Change |
|---|---|---|
| A lone 1 MiB write waited a round trip | The credit counted the part that was already sent | Count only what is unsent |
| Lag far above the credit's time | One group could hold the whole link's credit while its turns gave it only a share of the link | Acknowledged writes that are 250 ms old get 75% of each batch; the credit fell from 750 to 500 ms |
| Window and credit at three times the link's rate | One slow stripe makes the peer confirm a whole window at once | Average over the latency of the confirmed bytes |
| Lag of 5.7 s at 0.5 MB/s for a pair of nodes | The minimum credit of 1 MiB alone was 2 s | 256 KiB on a link that is known to be congested |
| Commit p99 from 27 to 745 ms when a region returned | The returning standby's estimate had decayed to zero | It starts from the witness's |
| Lag of 98 s with both followers full | Followers said so only when they refused a record | They report free space, and the owner admits only what fits |

## Limit
Writes that are already acknowledged cannot be slowed. If both links lose most of their rate at once under heavy load, those writes take longer
than the window to leave. Any scheme that acknowledges before the confirmation has this limit; the breach is logged and counted.
