# `attachment add` reported an attachment that did not serve

**Found by** an independent test of the clients.

**How it showed.** With a deleted directory in `/dev/shm`, or a full one, `add --listen` printed a URI at which nothing listened.

**Cause.** Only a device's addition waited for its entry's first result, and nothing created the directory again.

**Fix.** The position is allocated before the volume is attached, each use of it checks the directory, and every addition waits until its entry serves. An entry that ends keeps its position in memory too.

**Cost.** None was measured.

**Tests.** `TestAddedAttachmentServesAfterPositionDirectoryWasDeleted` and `TestAdditionWithoutPositionFailsBeforeItAttaches`.
