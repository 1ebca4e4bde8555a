package hostsetup

// # The steps of setup
//
// Step: what `setup` does
//   - Checks: It changes nothing unless its conditions hold.
//   - Files: It creates each `data_directory`, and gives its files and the process's certificate to
//     the user `epochvol`.
//   - Disks: The drop-in `/etc/systemd/system/UNIT.d/50-setup.conf` ties each unit to its
//     directory. A node whose disk is not mounted does not start.
//   - Cores: The same drop-in gives each node an equal share of whole physical cores. The nodes
//     share every core if a share would have fewer than two CPUs. Controllers may use every core.
//   - Units: It enables and starts them. `--bootstrap` restarts the host's controllers with that
//     flag, for one start.
//
// `setup` checks these conditions:
//
//   - Every certificate's files exist, and the user `epochvol` can read `cluster.yaml`.
//   - Each filesystem is at least as large as the `capacity` of its nodes.
//   - A disk is mounted at each node's `mount_point`, and holds its `data_directory`.
//   - No absent `data_directory` is found on another of the host's disks.
//   - If the nodes' directories have different parents, each parent is on a filesystem of its own,
//     and not on the root filesystem.
//
// Run `setup` again, without `--bootstrap`, after you replace a disk, add a node to the host, or
// copy a certificate or a data directory to it. It restarts nothing, so a running node takes its
// new share of the cores at its next start. To choose the cores yourself, add a later drop-in with
// an empty `CPUAffinity=` line and then your own.
