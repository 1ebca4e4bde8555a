# `bench` fenced the attachment of a volume that it refused

Found by reading the code, before the release of 0.6.0. No data was lost. 0.5.0's generator takes no attachment, and has none of these faults.

| Trigger | Effect | Fix |
|---|---|---|
| `PREFIX-N` has another program's data, and a suspended attachment of this host | `bench` replaced the attachment in order to read the volume, refused the volume, and released it. The program's resumption failed with `ErrFenced` | The check reads with the listed holder's ID, so it changes no attachment |
| A run is killed, and the next has `--direct` or several connections | Its check was refused until the timeout of 2 minutes | The next run replaces the attachment and releases its own. A running holder refuses it at once |
| No controller answers at the end of a run with `--keep` | The failed release made a correct run exit 1 | It is a warning, as in `attach` |

The first two had one cause: the generator could read a held volume only through an attachment of its own. The tests are in `test/e2e/bench_attachments_test.go`.
