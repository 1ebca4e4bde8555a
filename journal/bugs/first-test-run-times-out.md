# The tests failed on their first run

**Found by** a run of `.ci/run` in a fresh clone, with empty caches.

**Symptom.** Four tests of `client` timed out in the first 40 s. They passed alone.

**Cause.** They required the process to run at least once in every 2 s. `go test` starts a package's tests as soon as it has linked them, while it compiles the others on every core,
and `scripts/test` ran two such commands at once.

**Fix.** Both halves are removed, and no timeout was raised.

- `scripts/test` compiles every test, and the programs that the tests build, before it starts the first. That covers the real timeouts of all packages.
- The mock controllers are connected in memory, and the tests of the client's timeouts run in the virtual time of `testing/synctest`.
  `TestOpenDeviceReportsCause` cancels its call after the owner's refusal, instead of after 2 s.

**Test.** The package's test binary was stopped with SIGSTOP for 3.5 s at a time, and resumed for 50 ms. In three runs of the four tests, two or three failed each time without the fix, and none with it.
