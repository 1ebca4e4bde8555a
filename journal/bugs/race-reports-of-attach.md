# The race detector reported false races in `attach` under TLS

**Found by** a race build of `attach --shared` under fio, whose verification passed.

**Reproduction.** Three fio jobs on three busy cores. One worker of the polling loop had copied a payload into a TLS record.
Another worker later received a client's next write into the same recycled buffer.

**Cause.** The accesses are ordered: the node replies only after it has the whole payload, and the buffer is recycled only after the reply.
Package `syscall` tells the detector that a read follows earlier writes. The loop makes raw system calls, which do not.
The report appears when the reply is handled before the writing worker takes its next lock. Without TLS, only the kernel reads the payload.

**Fix.** A race build annotates the reads and writes of each polled socket. Other builds are unchanged. Four runs had 11 reports before, and none after.

**Test.** `TestRaceDetectorSeesThatAReplyFollowsItsRequest` gets the report without the annotation.
