# A second PersistentVolume got a running pod fenced

**Found by** an independent test of the Kubernetes driver.

**How it showed.** A static PersistentVolume had the handle of an existing one. A pod of the one, or the deletion of its claim, fenced the running pod of the other. The provisioner then deleted the volume.

**Cause.** The recovery controller listed a volume's users by the name of the PersistentVolume.

**Fix.** It lists them by the volume's handle.

**Cost.** None.

**Test.** `TestPlanActions`, in the cases with `alias`. Their node is silent, since a live one is not fenced anyway.
