# A device from `OpenDevice` outlived a takeover

**Found by** an independent test of the clients.

**How it showed.** A program was paused with a pending write. Another host took the volume over, wrote, flushed and released it. The program continued, and its write replaced the holder's.

**Cause.** Only a refused handshake ended such a device, and a free volume admits every client without an attachment.

**Fix.** The volume's record keeps the version of its last exclusive attachment. The device sends the version at which it opened the volume in a new private option, and the owner compares them. A check in the client would race with its reconnection, which never waits for a controller.

**Cost.** One more round trip in such a device's handshake. It holds only once the controllers and the owner run this release.

**Test.** `TestOpenDeviceEndsAfterExclusiveAttachmentThatItMissed` fails without the fix. The script that showed the bug passed in one run.
