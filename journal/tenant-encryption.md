# Encryption with a tenant's key

A tenant needs a volume that the cluster's operator cannot read. These choices were reasoned, not measured.

| Choice | Rejected option, and why |
|---|---|
| LUKS above the device, by `cryptsetup` | Encryption in the proxy would cover QEMU too, with a private format that no recovery tool reads. QEMU has its own LUKS driver |
| The caller of `attachment serve` runs `cryptsetup` | That process would have to store keys for a reboot, and do I/O to its own device |
| PBKDF2 with 1,000 iterations, and a key of at least 32 bytes | The default Argon2 takes 2 s and up to 1 GiB for each volume, and a node opens hundreds after a failover |
| The mapping is named after `/dev/nbdN` | Named after the volume, the mapping of a failed device that is still mounted would block its replacement |
| The format ends by writing zeros through the mapping, last to the block of the format marker | Unwritten blocks decrypt to noise, so the driver could not tell a new volume from a damaged filesystem. A flag in the LUKS header would need a second recovery path |
| A volume needs both the attribute `encryption` and the Secret | With the Secret alone, a mistyped entry would store plaintext |

The probe for the marker reads with `O_DIRECT`. The page cache of `/dev/nbdN` does not show the writes of the mapping, and a cached marker would format the volume again.

The marker and the order of the format were later replaced: see [Formats, mappings and links on a host](host-destructive-steps.md).
