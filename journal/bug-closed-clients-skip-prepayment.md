# Killed clients' buffered writes took a host's scarce memory

**Found by** an independent test of the fix for [killed clients' prepayments](bug-closed-clients-prepayment-blocks-volume.md), which had caused it.

**How it showed.** The clients of 128 volumes at 16 KiB/s closed, each with a write of 3 MiB in the kernel's buffers. A write to a volume with 7 MiB/s then took 190 s, and 0.6 s before that fix.
After a fio with four jobs was killed at 256 KiB/s, another client's write took 1 to 25 s in eight runs.

**Cause.** A closed client skipped the prepayment, so that the proxy could read to the end of its input. Each complete write in it then held memory while it waited for the limit.

**Fix** (`awaitResumption`). No request skips the prepayment. The proxy asks the kernel how much input a closed client has left. If that is too short for the request and a `DISC`,
it ends the connection, which cancels the prepayment. The write beside the 128 volumes takes 0.7 s in two runs. The fio had a [second cause](bug-probed-requests-skip-prepayment.md).

**Cost.** A closed client with more input is served until a reply to it fails. A shared attachment used to cancel those writes at once. After the killed fio, its other client's write takes up to 0.3 s instead of 0.01 s.

**Test.** `TestClosedClientPrepays` fails without the fix, over TCP and over a Unix socket. It also checks that the write before a `DISC` takes effect.
