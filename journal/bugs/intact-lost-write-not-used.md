# A lost write stayed corrupt although a node had it intact

**Found by** independent tests of the repair of lost writes, partly by reading. The last three rows came from a search for the same mistake. Each repeated in the simulation.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A holder returned after `rebuild_delay` with the only intact block | Its replacement removed it from the report | The report keeps it in `absent_holders`. On its return the holders repair their copies from it, and it is released | `TestDeadHolderIsReplacedDespiteACorruptLostWrite` |
| The old mirror copied a corrupt block, and then freed its own intact one | A copy's destination did not ask itself | Each repair first reads the writes that the node itself has cut | `TestMirrorRepairsItsCopyFromItsOwnLostWrites` |
| The old mirror returned after `rebuild_delay` with the only intact block | It was released without being asked | It is an absent holder too | `TestMirrorRepairsLostWriteAfterRebuildDelay` |
| Each holder had another corrupt write in one page | A listing took the better page | It takes each write from a holder that has it intact | `TestListingCombinesIntactWritesOfBothHolders` |
| Both holders lost their disks before the replaced one returned | As in the first row | It is [a source of new copies](removal-destroys-absent-holders-copy.md) | `TestReplacedHolderRestoresListThatBothHoldersLost` |

**Cost.** An absent holder's return makes each holder read its copy once, and changes the group's record once.
