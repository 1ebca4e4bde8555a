# One late follower delayed every handover from a slow owner

- **Found by:** a run on 48 machines, whose disks stalled for 1 to 7 s, often on several machines at once.
- **How it showed:** all groups of two slow owners were sealed at the same moment, 4.7 and 7.8 s after the verdict. Up to 324 volumes were not writable, for up to 11 s.
- **Cause:** one batch had all groups of the verdict. Its drain ends with the last group, after up to 5 s, and its seal with the last node, after up to 2 s. A remote node was slow at that time too. The logs do not show which step took how long.
- **Fix:** each set of remote followers has its own batch. An owner has at most 32 of them in a region of any size, unless its groups have left their partners.
- **Cost:** more calls and transactions for one verdict.
- **Not fixed:** a group whose own follower is late still waits. Each of the controller's two commits took 1 s, instead of 0.1 to 0.3, on a machine with 30% steal.
- **Test:** `TestLateFollowerDelaysOnlyItsOwnGroupsHandoversFromASlowOwner`.
