# Three mistakes in a host's attachments

**Found by** independent tests of the clients and of the commands.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A shared attachment from before the end of an upgrade was `failed` after a restart | The cluster had not recorded it, so there was nothing to resume | The state says that it is unrecorded. Its resumption records it, if the volume never had an attachment or has shared ones now | `TestSharedAttachmentFromBeforeUpgradeIsResumed` |
| `attachment remove` without `--force` gave a waiting QEMU an I/O error | An entry that is `attaching` accepts no connection, and so counted none | That state requires `--force` | `TestRemovalOfAttachingEntryRequiresForce` |
| A fenced `attach` unlinked its successor's socket | Go unlinks the path when a listener closes | The path is removed only if it still has the bound inode | `TestClosedListenerRemovesOnlyItsOwnSocket` |

The three scripts that showed them passed, in one run each.

Accepting connections while attaching would not have been enough: a QEMU between two attempts to reconnect has no connection to count.

**Cost.** Removing an `attaching` entry needs `--force` even if it has no client. Until its first resumption, an unrecorded attachment remains a client without an attachment, which only an exclusive attachment fences.
