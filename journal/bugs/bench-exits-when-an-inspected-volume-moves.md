# `epochvol bench` exited if a reused volume moved during its inspection

- **Found by:** an independent study of the burst on 12 machines, in two runs.
- **How it showed:** `inspect the existing volume ...: unknown export: ... is served in this region by node ...`, before the load began.
- **Cause:** the check that a reused volume holds only a benchmark's data dialed the listed node once. It followed no redirect, and a lost connection ended the run. The last read of a resized volume had the same single attempt.
- **Fix:** both follow a redirect, and repeat with a new listing until the run's stop timeout.
- **Cost:** a volume that cannot be read fails the start after that timeout, instead of at once.
- **Test:** `TestRunFollowsReusedVolumeThatMovesDuringItsInspection`.
