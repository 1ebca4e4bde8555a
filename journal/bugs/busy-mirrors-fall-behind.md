# In a burst, half of the mirrors lost their complete copies

- **Found by:** a run on 12 machines, after the [fetch](fetch-waits-behind-backfills.md) had been fixed.
- **How it showed:** 320 of 1,000 mirrors became incomplete within 9 s, before any fault, and 350 to 540 stayed so. Their takeovers had to fetch, and took up to 10.3 s instead of 6.
- **Causes:** nothing slowed a writer for its mirror's copy. The run's counters fit two ways in which a copy fell behind, and do not tell them apart.
  - A write that another region has confirmed needs no mirror. The session's window of 1.5 MiB carried about 14 MB/s at round trips of 110 ms, so the other regions overtook it, and the owner dropped its log for the mirror at 256 MiB.
  - A mirror confirms from memory, and dropped its backlog at 256 MiB. In a throttled store all mirrors together had one turn, like each single remote peer. The jump coincided with the start of garbage collection.
- **Fix:** a session that is overtaken gets a window of 4 MiB plus two round trips. Once a responsive mirror is 0.5 s behind, or the owner retains 128 MiB, replies follow that mirror's rate. From 128 MiB of tails, a mirror's node holds each batch for up to 0.2 s while its store works, and growing tails get up to nine turns in a row. A stalled, slow or full mirror still slows nobody.
- **Failed attempt:** measuring the lag by the mirror's confirmations. A light writer then waited 1.4 s for a mirror with that much delay, although all its writes were in flight. Only unsent writes count now.
- **Second failed attempt:** giving that session the window of an unshared one, which ignores the round trip. With 120 ms within the region, real processes then carried 10,000 to 38,000 blocks/s instead of 75,000. With the final window they carry 65,000 to 74,000, and without the delay the same as before, in one run each.
- **Cost:** an overloaded cluster now stores its second local copy at once, so it carries less of a burst. A busy mirror limits its volumes' rate until it is declared slow. In the simulation, a writer of 90 MiB/s got 36 beside a mirror with commits of 0.15 s, and 8 behind a link of 6 MiB/s.
- **Tests:** `TestWritersFollowAMirrorThatOtherRegionsOvertake`, `TestWritersFollowAMirrorWhoseStoreIsBusy`, `TestLargeTailsGetFurtherTurnsInAThrottledStore`.
