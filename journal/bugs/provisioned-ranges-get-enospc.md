# Allocated and preallocated ranges can get ENOSPC

**Found by** a comparison with the NBD specification, `doc/proto.md`.

**The rules.** A write to an extent without `NBD_STATE_HOLE` must not fail with `ENOSPC`, unless another metadata context defines a reason. A server that offers write-zeroes must support
`NO_HOLE`, after which no write to the range may fail for lack of space.

**Wrong guess.** The first rule seemed to break only under a snapshot. But a full store of 64 MiB refused the first overwrite both with and without one.
The log needs new space for every write, and the old version stays until a remote follower has confirmed the new one.

| Option | Why not |
|---|---|
| Store blocks of zeros for `NO_HOLE` | The later write fails just the same. QEMU sets the flag unless it may unmap, so its zeroing would fill three copies and the WAN |
| Report data as a hole that is not zero | The specification makes the content of such an extent undefined, so a backup could skip it |
| Answer `EIO` | It hides the cause, and QEMU by default pauses a guest only for `ENOSPC` |
| Offer neither `base:allocation` nor write-zeroes | It conforms, but every sparse copy then costs the volume's size |
| Define a context that says that every write needs space | It conforms in letter to the first rule. Its answer is a constant that no client reads, and no write succeeds more often |
| Reserve space | The real fix. It needs durable reservations on every replica, overwrites that wait for garbage collection instead of failing, and a snapshot that reserves its volume's data again |

**Not fixed.** `TestProvisionedRangesAreWritableOnFullNode` is marked as expected to fail, once for each rule.
