# A large assignment made healthy nodes `down`

- **Found by:** a [fleet run](../fleet-burst.md), in which 2,328 serving volumes were `unknown`, and an independent test at the limits, which found the cause.
- **How it showed:** a region with 4,000 volumes returned while the controller's link to a healthy node was saturated. That node was `down` for 1 to 2 s, with false events, and 2,010 volumes were `unknown`.
- **Cause:** a node had one poll in flight, which carried every changed record and returned every group's status. The call's timeout grew with its size, but a node is down after 3 s without a reply, and no mirror after 0.75 s. A stopping node's polls also waited for a commit of the quorum.
- **Fix:** once a call with records or group statuses has lasted 250 ms, the polls continue without that part. Replies are ordered by the node's clock, so a late one never replaces a newer status. The commit runs beside the polls, and a node serves a poll ahead of its loop's backlog.
- **Rejected:** a limit on an assignment's size. The controller keeps only each group's last change, so no prefix of an assignment is the state at a revision. A separate call for every assignment would double the calls of a planned move, and would not help a large report.
- **Result:** on links of 150 KB/s, real processes showed the bug in 2 of 2 runs before the fix and in 0 of 3 after it. At 500 KB/s, where it depends on timing, it showed in 0 of 6 before and 0 of 10 after.
- **Cost:** up to three calls to a late node instead of one. A report that itself takes over 3 s still leaves its volumes `unknown`, while the node stays `up`.
- **Tests:** `TestNodeStaysUpWhileItReceivesLargeAssignment`, `TestNodeStaysUpWhileItSendsLargeReport`, `TestRefusalOfSlowAssignmentOutlastsOverlappingPolls`.
