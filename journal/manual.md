# The manual

## The problem

The manual of 0.5.0 had 61,000 words in 38 flat pages. Each fix had added its rule to a page, so the pages specified mechanisms where a reader needed a procedure. No page led from installation to a database that survives a region's loss. The tables of flags and keys were written twice, the API had no page, and commit hashes stood for releases.

## Options

| Option | Words | Result |
|---|---|---|
| Only what an operator needs | About 15,000, estimated | Rejected. The guarantees and the known issues alone have 6,300, and both are conditions of use |
| Four directories, with the guarantees cut to 1,200 words and the known issues to 1,200 | 24,500, planned | Rejected in that part. Nearly every sentence of the guarantees is a condition, so each cut widens a promise |
| Four directories, those two pages kept, and all others rewritten | About 25,000 | Chosen |

Words are counted as by `wc -w`, with the README and without generated text. `test/manual` enforces 30,000.

The plan gave the how-to guides 10,700 words. They needed 9,300, which paid for a part of the two long pages. A tutorial for Kubernetes was dropped, because it would have repeated the guide.

## Generated text

| Source | Method | Rejected |
|---|---|---|
| Commands | A walk of cobra's tree | `cobra/doc` writes a file for each command, and repeats the global flags in each |
| Configuration | The struct's comments through `go/ast`, and `NewCluster` for the defaults. A key without a comment fails the test | A struct tag for the text, which would stand beside the comment |
| API | `protocompile`, as a dependency of the test only | The descriptors in the binary have no comments. A `buf` plugin would need that tool in every test run |
| The README's bugs | The titles in the known issues | A test that compares two lists, which makes each fix two edits |

A page's introduction is written and its tables are generated, so the introduction counts toward the limit and its `curl` examples run.

## Where the rest went

- The detailed rules, thresholds and byte layouts are in the `doc.go` of the package that implements them. These 30,000 words were converted by a script, from tables to lists, and were not checked against the code again. They follow the package clause, so that `go doc` stays short. That of `client` is its package comment.
- The measurements that decide nothing for a user are in [one entry](measurements-0.5.0.md).
- The changelog keeps each release's upgrade steps and incompatible changes. Its lists of fixes are gone, since [bugs/](bugs) has them. So are the rules for clusters that mix releases before 0.5.0, which this release refuses.

## The old guarantees against the new

### The page of guarantees

With the links' targets removed, the page as rewritten here is identical to that of 0.5.0, line by line. This printed no difference:

```text
strip() { sed -E 's/\]\([^)]*\)/]/g'; }
diff <(git show a2a23f95:docs/guarantees.md | strip) <(strip <docs/reference/guarantees.md)
```

That covers the 13 promises, all limits, the recovery time and the protection states. Each of its links was mapped to the section that now has the subject. The known issues keep every row. They differ in the releases' names, in one sentence of the introduction, and in the figures of the fleet's burst.

### Promises that other pages made

| Promise or condition in 0.5.0 | Now in | Comparison |
|---|---|---|
| README: six promises | Guarantees | They summarized promises 1 to 5 and 7, and the recovery time. The README now states only the loss, and links the page |
| `volumes`: when a write and a flush are acknowledged, and what each mode loses | `how-to/volumes` | Same |
| `volumes`: flushes wait for a lost last copy, and not for a standby that is down | `how-to/volumes` | Same |
| `volumes`: the witness's promotion, and what one local copy loses | `how-to/volumes` | Same |
| `volumes`: one write order for a group; no failover undoes a resize | `how-to/volumes` | Same |
| `volumes`: a snapshot survives failovers once `create` has returned | `how-to/volumes` | Same |
| `volumes`: a drill shows the state of a failover, and affects no owner | `how-to/volumes` | Same. Its difference during a relay is in `internal/replication/doc.go` |
| `clones`: a clone has every acknowledged write, fails after a lossy failover, and has the guarantees once served | `how-to/volumes` | Same. Its corrupt blocks are in `internal/coordinator/allocation/doc.go` |
| `cli`: moves lose nothing, and when they fail | `how-to/volumes` | Same |
| `tenants`: quotas hold under concurrent commands; limits never fail a request; four rules for a change of tenant; a change to `sync` covers earlier writes | `how-to/tenants`, `how-to/volumes` | Same |
| `tenants`: no tenant slows another | `how-to/tenants` | **Corrected.** The manual's own measurement contradicted it. Equal shares are still promised |
| `attachments`: no write after a takeover, with two exceptions | `how-to/attach`, `explanation/fencing` | Same |
| `clients`: a resent write takes effect once, within the bounds of receipts | `reference/nbd`, `reference/limits` | Same |
| `clients`: when a client's list of lost writes is complete | `go doc ./client` | Same text |
| `devices`: a device pauses or fails, and never reconnects | `how-to/attach` | Same |
| `hosts`: what a stopped or crashed host resumes | `how-to/attach`, `internal/attach/doc.go` | Same text in the code |
| `encryption`: the cluster has only ciphertext | `how-to/attach` | Same |
| `nbd`: a closed client's writes, and the five exceptions of `DISC` | `reference/nbd` | Same |
| `nbd`: the three reasons for an overwrite's `ENOSPC` | `reference/nbd` | Same |
| `runbook`: reads and deletions work on a full node; an admitted write gets no `ENOSPC` | `how-to/full-disk` | Same. All 13 thresholds are in `internal/capacity/doc.go` |
| `reports`: each field's bound, its `null` cases, and the three exceptions of preserved flushes | `reference/reports-and-events` | Same |
| `events`: none is skipped or repeated | `reference/reports-and-events` | Same |
| `events`: each refused change has an event | `reference/reports-and-events` | **A gap is now stated.** A call that the role forbids has none, which is a defect of 0.5.0 |
| `quorum`: order and retries, for 32,768 requests | `reference/api` | Same |
| `quorum`: what a rebuild keeps, and what `--force` risks | `how-to/quorum` | Same. The whole table is in `internal/coordinator/rebuild/doc.go` |
| `fencing`: leases, deletions, rebuilds and stopped clocks | `explanation/fencing` | Same |
| `guaranteed-bandwidth`: the window depends on each node's share | `how-to/size`, guarantees | Same |
| `region-outages`: what protects a volume during an outage | `how-to/region-loss` | Same. Each second failure is in `internal/coordinator/recovery/doc.go` |
| `repair`: the outcomes of a reference copy | `how-to/region-loss` | Same |
| `kubernetes`: when a node is fenced, and what a fence does not stop | `how-to/kubernetes` | Same |
| `security`: what each role may do | `how-to/certificates` | Same |
| `backups`: what counts as changed | `how-to/backups` | Same text |

## The tutorial, rehearsed

The guide to deployment and the PostgreSQL tutorial were followed once on one machine: `init` with six loopback hosts and TLS, a tenant's certificate on two hosts, a kill of east, the takeover and the failback. The table had its 1,000 rows after both moves. The run used the variants without systemd and without the nbd driver, so it covers neither `setup` nor `--device`.

It found two omissions. `pg_ctl stop` fails on the old host's failed device, and the variant with `nbdfuse` lacked the steps that detach it.

## Corrections

| The manual said | It now says |
|---|---|
| 65 to 81 nodes carry the burst | About 90. The old figure divided by the saturated rate, at which a quarter of the load is skipped |
| Nodes of 2 TiB, with volumes of 200 GiB | 10 TiB, as its own rule of 2% requires |
| 24 hours for one rebuild, and a rule that gave half of that | The rule, once. Both directions of the link carry data |
| Renew the certificates of a replaced region | Also replace the CA, since the old keys stay valid |
| Wait until `status` has no warning during a rotation | `status` does not check clients, and the revoked holder needs a new certificate |
| The JSON is that of `admin.proto` | The API's JSON differs from the command line's |
| A recipe whose `attach` ran in the background only by a comment | The recipe starts it and waits. The test's wrapper had done that for it, and so hid the bug |

The package had broken links, because it flattened the pages and omitted the journal and the `.proto` files. It now keeps the repository's paths.

The four-copy factor of 1.85 is calculated, as 4/3 of the data within 85% of 85% of the capacity. No test runs at that size.
