# After 33,000 changes, running nodes were reported as down

- **Found by:** rotating the snapshots of 4,000 volumes over 250 connections.
- **How it showed:** a rotation took 14 to 20 s until the table of request outcomes was full, and then 46 to 78 s.
- **Cause:** while the table was over its limit, each concurrent request sorted it and proposed the same deletions. Clients then sent each slow call to every controller, and all copies reached the leader.
- **Fix:** one background eviction at a time. The leader sends `102 Processing` while it executes a call, and a client hedges only after 300 ms without such progress.
- **Result,** in single runs on three shared cores: six rotations took 19 to 20 s each, with no false event. 2,000 snapshot commands from 200 processes caused 2,010 logged calls, against 6,259 before.
- **Rejected:** a hedging budget in the client, since each command line is a client of its own.
- **Cost:** a call that waits in the leader can outlast `--retry-timeout` by 15 s.
- **Tests:** `TestConcurrentRequestsShareOneEviction`, `TestCallThatReportsProgressIsNotHedged`.
