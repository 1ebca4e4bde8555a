# An owner's crash makes a partly sent write start again

**Found by** an independent test of the core protocol at 77829a80.

**How it showed.** At 0.5 MB/s, an acknowledged write of 1,200 KiB was still in one region 7 s after its reply, because its owner had crashed after 2.25 s.

**Cause.** The record crossed the link up to three times from its first byte: in the stream, in the tail's fetch, whose reply the seal discarded, and in the new owner's stream.

**Fix.** The fetch asks for the rest of the record. Its reply is checked against the replica's state when it arrives, so it outlasts a seal and the next epoch. A follower keeps any prefix of 128 KiB for the next stream, and no longer only that of a large record.

**Test.** `TestPartlySentWriteContinuesAfterTheOwnersCrash`. The write needs 2.5 s without a fault, and at most 2.9 s with one.

**Cost.** A follower keeps the buffer of such a record for up to a minute.
