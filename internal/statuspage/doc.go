package statuspage

// # Content
//
// Part: content
//   - Incident: Each ongoing failure, or else the latest one, and each with lost writes or an
//     unknown loss from the day before the latest: how many volumes are writable again, after what
//     time, and the loss.
//   - Summary and plot: The volumes that do not serve, protection, full copies, lag, and the lag
//     that the page has sampled since it was opened.
//   - Regions and links: A region is `unreachable` while none of its nodes answers and it is not
//     yet declared `failed`.
//   - Resynchronization, failback: The progress of a returning region, and how many of its volumes
//     are at home or moving there.
//   - Controllers: Every configured controller, as the active controller sees it and as your
//     browser does.
//   - Lag breaches: The time, volume and owner of the latest ten. Each node's log has them all.
//   - Tables: Volumes with their region and URI, the loss by tenant in every incident that has one,
//     failover reports, and nodes with their faults.
//
// A volume is "not serving" unless its owner has reported that it serves. A clone that waits for
// its first remote copy is `cloning` instead.

// # When a controller fails
//
// The page asks every controller for the status each second. If the controller in use dies, hangs
// or is cut off, the page switches to one that answers. A reload still needs the controller in the
// address bar.
//
//   - Open the page at a controller's `api_address`, spelled as in the configuration. At any other
//     address, such as a tunnel's, the page warns that it cannot switch.
//   - Under TLS, the browser may ask for the client certificate once for each controller. Check
//     that the column "From this browser" shows no error while the cluster is healthy.
//
// After 2.5 s without a status, the page says that it is stale, shows the summary as unknown, and
// dims the rest. It gives each controller's reason. An election causes this for a few seconds.

// # Finding volumes
//
// The URL holds every filter, so you can bookmark or send a view:
// `/?tenant=acme&region=west&volumes-sort=Lag`.
//
// Parameter: effect
//   - `tenant`: Only the volumes, losses and failovers of exactly this tenant.
//   - `region`: Only the volumes that this region owns now, and its nodes, incident losses and
//     failovers.
//   - `volumes`, `losses`, `failovers`, `nodes`: The table's search text. It matches parts of
//     names, and an exact name comes first.
//   - `volumes-subset`, and likewise for the other tables: A subset, such as `Unprotected`.
//   - `volumes-sort=Lag`: The highest lag first, and an unknown one last. The column's heading
//     switches it. By default the least healthy volumes come first.
//
// The volumes are refreshed every 2 s. Above 4,000 volumes the interval grows, to 20 s for 40,000.
// Each table shows the time of its data.
