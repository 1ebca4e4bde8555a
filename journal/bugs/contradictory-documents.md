# The documents contradicted each other

**Found by** a review that listed every promise. **Cause:** changes had updated one of several places. No test covers these texts.

| Subject | Resolution |
|---|---|
| Commands take effect in order | b55dd55 deleted this promise without a reason. It is now promise 13 |
| A pause before a reply | Stated in the guarantees since [its fix](paused-owner-acknowledges-late.md) |
| A mirror's failure domain | The API names the exception of a region with one domain |
| A node's loss | Lossless with a synchronized mirror, as promise 8 says |
| A full witness | The fastest growth is refused from 90%, and all data from 91% |
| Snapshot readers after a move | The former owner serves them while it has the data |
| Retries | The API names `request_id` and the 32,768 outcomes |
| The Go client's comments | They match the manual on open reports, verification and resizes |
