# `status` keeps the rates of a volume that has left

A node ranked its volumes at each measurement of the load, and skipped the measurement while it owned nothing. The last ranking therefore stayed in every report. After a failback, `status` listed busy volumes twice.

The node now ranks before it skips. Filtering by owner in the controller was the alternative, but it would still show the old rate once the volume has returned. `TestRankingIsEmptyAfterTheLastVolumeHasLeft` fails without the change.
