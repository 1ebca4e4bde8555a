# The test of `setup` starved its guest's systemd

**Found by** a full run of the tests on an overloaded machine.

**Symptom.** `TestSetupStartsNodeOnEachOfEightDisks` failed after 17 minutes, because `systemctl daemon-reload` timed out in the guest.

**Cause.** Eight nodes and a controller share one emulated CPU. On a busy host their idle work alone saturates it, and systemd got no larger share than any of their threads.

**Fix.** The test's guest gives those units `Nice=19`. Its commands, assertions and timeouts are unchanged.

**Test.** Beside a full run of the other tests, it took 120 s. Without the change it had not ended after 6 minutes, at 77829a80 either. Each figure is one run.
