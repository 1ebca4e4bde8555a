# A tenant's own client exceeded the tenant's request limit

**Found by** independent tests of the clients and of the guards.

**How it showed.** Under a tenant's certificate, a list of more than about 2,000 lost writes never reached the report. A host with 1,030 names of 63 characters stopped following its volumes for good, and logged nothing.

**Cause.** The client bounded requests by count, at 4,000 names or 8,192 writes. The server bounds a tenant's by size, at 64 KiB.

**Fix.** `splitItems` divides a repeated field by its encoded size. `Client.ListVolumes` and the upload of lost writes use it, and `IterateEvents` filters locally if its names do not fit. The controller appends each page's new writes to the client's list, so a repeated page has no effect. The watcher logs the first of a series of failed listings, and a host logs a failed upload. The mock controller now has the tenant's limit.

A larger limit for the upload would have been less code. It was rejected because it multiplies the memory that a tenant can make a controller decode.

**Cost.** Each page rewrites the volume's stored lists, so the longest list takes about five commits instead of one. A controller of the previous release keeps the first page and the full count.

**Tests.** `TestLongestListOfLostWritesFitsTenantRequests`, `TestLongestNamesOfAHostFitTenantRequests` and `TestPagesOfOneClientFormOneList` each failed without the fix. The four scripts that showed the bug passed, with 3,200 of 3,200 and 5,120 of 5,120 writes listed.
