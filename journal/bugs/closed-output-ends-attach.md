# A closed output ended `attach` before it reported its lost writes

**Found by** an independent test of the clients, by reading.

**How it showed.** A script read the URI and closed the pipe. After a lossy failover, `attach` died of SIGPIPE as it printed its list, without waiting for the upload. With standard error on that pipe, any log line would have ended it.

**Cause.** Go ends a process that writes to a broken standard output or standard error.

**Fix.** The commands that serve I/O ignore SIGPIPE.

**Test.** `TestAttachWithClosedOutputFinishesItsLossReport` fails without the fix.
