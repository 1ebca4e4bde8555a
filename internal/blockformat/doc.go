package blockformat

// # Encryption
//
// Rule: detail
//   - The key is 32 random bytes or more: Its derivation is cheap, so that a host opens hundreds of
//     volumes quickly. Do not use a password.
//   - Only a blank volume is encrypted: That happens at its first use with a key. Nothing can open
//     the volume before the header is complete, and an interrupted format is repeated. A volume
//     with any other data is refused.
//   - The LUKS header takes 16 MiB: The volume needs at least 32 MiB. The device has sectors of 4
//     KiB, and omits an incomplete last one.
//   - Trims pass through: They free space. The cluster sees which blocks are used, and when they
//     change.
//   - Ciphertext does not compress: The links between regions carry all but the repeated sectors.
//
// LUKS does not detect a change of the ciphertext. `cryptsetup luksChangeKey` on `/dev/nbdN`
// replaces the key, but a snapshot keeps the header that it was taken with.
