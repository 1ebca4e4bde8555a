# False refusals and small omissions

**Found by** independent tests of the control plane, the commands, replication, partial network faults and the operator's tools. Each test below failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `node drain` failed with "no progress" while a mirror's copy advanced | The status's backfill counted only standbys | It counts mirrors too | `TestStatusCountsTheBackfillOfMirrors` |
| A failed-over group demanded "home region east, standby region east" | The home was paired with the present standby | While the group is away, the owner's region is its standby region | `TestGroupThatIsAwayAcceptsItsOwnRegions` |
| Two nodes that had exchanged addresses could not be added again | Each was checked against the other's old record | An existing node may take the address of a node that no longer answers there. Every call names its node, so the wrong one refuses it meanwhile | `TestStoppedNodesCanExchangeTheirAddresses` |
| A YAML document after an empty second one was ignored | Only one further document was decoded | All are | `TestLoadNamesTheCauseOfEachError` |
| A node's only volume never returned to it, so a fixed URI stayed refused | A deliberate exception, since that move balances nothing | The exception is removed, at the cost of one handover | `TestOnlyVolumeReturnsToItsNode` |
| `certificate renew --all` stopped at the directory of a removed node | The configuration no longer had its addresses | It is skipped with a warning | `TestRenewalOfAllCertificatesSkipsRemovedNode` |
