# A claim that was deleted during its provisioning leaked its volume

**Found by** an independent test of the Kubernetes driver.

**How it showed.** CreateVolume outlasted the provisioner's timeout, and the claim was deleted. Each repetition, by which the provisioner learns what to delete, failed with `Unavailable`.

**Cause.** The call read the claim's group annotation before it looked for the volume.

**Fix.** Without a claim, the call returns the existing volume, or the final code `NotFound`.

**Cost.** None.

**Test.** `TestCSIRefusesOtherParametersAndSharedSnapshot`.
