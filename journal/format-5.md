# Format 5, and fields that a controller would ignore

## Mixed operation only with 0.5.0

**Problem.** About 20 branches kept records and replies valid beside processes of 0.3.0, which has format 3. A further format would have doubled the combinations.

Records of format 1 to 3 now become format 4 at once, as [1 and 2 became 3](mixed-operation.md), and format 5 follows once every process supports it. Every migration of stored data stays.

| Question | Options | Choice |
|---|---|---|
| When does an old synchronous volume get its second remote copy? | With format 4, as before; with format 5; after a delay | With format 5. Format 4 now arrives at the first controller's start, which would leave no time to decline. The operator declines before starting the last node, as before |
| Is 0.4.0 refused? | Recognize it; keep its guards | Keep them. A ready node of 0.4.0 can be recognized, since it reports no copies. A starting one cannot, and a controller sends nothing that 0.5.0 does not |
| Does the client keep its checks for a controller of 0.3.0? | Delete; keep | Keep. They are refusals, and without them `--remote-copies` would be ignored silently |
| Are all fields of the planned features added now? | All; each with its feature | Each with its feature, since an unused field of the API would be reachable |

**Cost.** A converted record has no `is_remote_prefix_whole`. If the cluster starts with its standby's region down, a synchronous flush waits until known ranges prove the remote copy. Format 3 answered it without that proof.

**Wrong guess.** A test filled a witness and raised the format in the same instant. It had passed only because format 4 first needed a round for `is_remote_prefix_whole`, in which the controller learned of the fill.

## Unknown fields

**Problem.** Connect's JSON codec discards unknown fields, so `"dry_run": true` deleted a volume. Protobuf's binary codec does the same in effect, so a controller of 0.5.0 would carry out a newer client's request without its new fields.

A controller now refuses an unknown field in either encoding. That protects every later upgrade. For 0.5.0, a field that it lacks has the option `min_format_version`, and a test compares the requests with that release's.

| How does a client keep such a request from 0.5.0? | Result |
|---|---|
| Check the response for the field's effect | Too late: the request has been carried out. This is how `remote_copies` is checked |
| A header | 0.5.0 ignores it |
| First read the cluster's format from `GetStatus` | Safe, since the format never falls. It costs a call, and a tenant may not make it |
| A new method for each new field | Safe, and it doubles the API with each feature |
| The path prefix `/strict`, which 0.5.0 does not serve | Chosen. No extra call and no state, and `curl` can use it |

An upgraded controller could still forward the request to an active one of 0.5.0. So it refuses the field until its own records have format 5.
