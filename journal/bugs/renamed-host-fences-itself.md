# A renamed host fenced itself

**Found by** an independent test of the clients.

**How it showed.** After the host name changed, an entry of `attachment serve` failed at the next failover. `attachment remove` then succeeded, and the volume stayed attached.

**Cause.** Each resumption and release read the host name again, and finding no attachment counted as a release.

**Fix.** An attachment of the saved lineage and the present boot keeps its host name. A release that leaves its own lineage attached is an error. Saving the name in the state was rejected: a clone with a new name would then resume the original's attachments.

**Cost.** A host that is renamed and rebooted is still another host, and needs `--takeover` or `--host`.

**Test.** `TestRenamedHostResumesAndReleasesItsAttachment` fails without the fix. The script passed in one run.
