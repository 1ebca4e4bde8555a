# Another process took a test's port

**Found by** CI, in which `TestEveryCorruptStoreIsReplacedAndSaved` failed once with "address already in use".

**Cause.** The node's tests chose free ports on 127.0.0.1, closed them, and started the node later. Any listener or outgoing connection of another package could take such a port meanwhile. Two support functions of the end-to-end tests had the same mistake.

**Fix.** All three use `loopback.ChooseHost`, a random loopback address like those of the quorum's and the controller's tests. No limit, step or assertion changed.

**Independent review.** The first fix gave each node's port its own host. A check of the host name alone could then have passed `TestOwnerRefusesAnotherNodeAtItsFollowersAddress`. The nodes of a test now share one host, as before.

**Test.** None of its own, since the bug was in the harness.
