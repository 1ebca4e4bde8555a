# A claim from a snapshot got the content of a later snapshot

**Found by** an independent test of the clients.

**How it showed.** A claim joined an existing group, whose owner was paused. Meanwhile its snapshot was deleted and taken again under the same name. The call succeeded with the later content.

**Cause.** The copy resolved the snapshot's ID, waited for its attachment, and then opened the snapshot by name.

**Fix.** It resolves the ID again after the opening. An ID that exists before and after has had the name throughout, and the reader never reconnects.

**Cost.** One more listing for each copy.

**Test.** `TestCSIRestoresNoLaterSnapshotOfSameName`.
