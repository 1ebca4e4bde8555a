# A tenant stalled a node, or exhausted its memory, through `NBD_OPT_LIST` or `EPVN`

**Found by** independent tests of the server's limits and of the clients. The rows without a figure were found by reading.

| Symptom | Cause | Fix | Test that fails without it |
|---|---|---|---|
| 2,500 listings a second delayed another tenant's write for over 60 s | Each handshake posted its call to the loop's FIFO, and expired calls still ran | All calls of handshakes pass a fair queue by tenant, which is charged their measured time and gets half of the loop | `TestListingsOfOneTenantLeaveTheLoopToOthers` |
| Unread listings | Each handshake could hold a reply of megabytes, in the heap and in its socket | One listing at a time for each certificate name, and the limit on unsent output applies to handshakes | `TestClientHoldsOneUnreadListing` |
| Descending write numbers hung the loop for 11 s, and the node failed over | Each write moved up to 3 MiB of receipts. Only the client enforced the window of 2,048 | The server refuses a write beyond the window. A table keeps only the window, since "oldest unanswered" can descend too | `TestWriteNumberBeyondTheWindowIsRefused`, `TestSessionKeepsOnlyItsWindow` |
| 900 idle connections took 2.7 GiB | Each held a copy of its session's receipts | A connection keeps one number, and looks a resent write up in the table. It closes if the receipt has been evicted since its handshake | `TestWriteIsNotRepeatedIfItsReceiptIsEvictedAfterTheHandshake` covers the eviction |
| Receipts of many groups | Each group could hold 3 MiB, and a session kept its largest array | Arrays shrink. Above 64 MiB in all, the largest tables evict their oldest sessions | `TestReceiptsOfAllGroupsAreBounded` |

**Not built.** Admitting one handshake call at a time would cost a round of the loop for each reconnection after a failover. Refusing equal
connection numbers would not bound the copies, since each connection can have its own session.

**Result.** In the original scripts, the other tenant's slowest write took 0.3 s beside the listings, and its slowest read 0.2 s beside the
descending numbers. The 900 connections took 21 MiB.

**Cost.** A client of `EPVN` with a window above 2,048 gets `EINVAL`; the product's clients never had one. A node with over 64 MiB of
receipts evicts sessions before their group's own limits.
