# A tenant could exhaust or block a controller

**Found by** an independent test of the guards, and a review of the journal.

**Symptom.** A gzip request of 6 KiB took the controller to 1,870 MiB. 100 listings of 32,000 names blocked everybody's listings. 100 unread responses held 1,228 MiB. By reading: connections had no total limit, and one tenant could fill the queue of attachments, or a follower's connections to the leader.

**Cause.** The only limits were the compressed size of a body and the connections of one address. Shared queues served in the order of arrival.

**Fix.** Each resource is limited by certificate: the decoded size, the names of a listing, connections, the bytes of requests in progress and of unread responses, forwarded calls, and changes of attachments. Each caller has one entry in the queue of listings. A connection that accepts no data for 30 s is closed. A limit on the number of calls was rejected, since thousands of processes of one tenant wait in small calls during a failover.

**Cost.** A tenant's or monitor's listing of more than 4,096 names is refused; the Go client already splits it. Connections that have sent no request are bounded only by address and by the 5 s timeouts. A tenant's listing without names still reads every volume of the cluster, in its turn.

**Test.** `TestOversizedListingsOfTenantsAndMonitorsAreRefused`, `TestListingsOfOneCallerDoNotDelayAnother`, `TestUnreadResponsesOfATenantAreBounded`, `TestServedConnectionHasAStallTimeout`, `TestTenantsShareATotalOfConnections`, `TestOneTenantCannotFillTheQueueOfAttachments`. The limit on forwarded calls has no test of its own.
