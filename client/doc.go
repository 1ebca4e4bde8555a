// Package client administers an epochvol cluster and performs block I/O on its volumes.
//
// Every administration call is retried across the cluster's controllers until one answers, so an
// election or a dead, paused or partitioned controller costs time but causes no error. Use
// connect.CodeOf to classify an error; connect.CodeUnavailable means that no controller answered,
// and the call may or may not have taken effect.
//
// # Administration
//
//	admin, err := client.OpenClient("cluster.yaml")
//	names := []string{"db"}
//	_, err = admin.CreateVolumes(ctx, &epochvolv1.CreateVolumesRequest{Names: names, SizeBytes: 200 << 30, Region: "east"})
//	volumes, err := admin.WaitUntilServing(ctx, names, nil)
//
// # Devices
//
//	cluster, err := client.OpenClient("cluster.yaml") // github.com/epochvol/epochvol/client
//	if err != nil {
//		return err
//	}
//	defer cluster.Close()
//	device, err := cluster.OpenDevice(ctx, "db-1")
//	if err != nil {
//		return err
//	}
//	defer device.Close()
//
//	if _, err = device.WriteAt(page, 8192); err == nil {
//		err = device.FlushWrites()
//	}
//	if errors.Is(err, client.ErrGenerationChanged) {
//		lostWrites, isComplete := device.GetLostWrites()
//		log.Print(lostWrites, isComplete) // Discard all cached state, then open the volume again.
//	}
//
// Method: purpose
//   - `ReadAt`, `WriteAt`, `TrimRange`, `WriteZeroes`, `FlushWrites`: Blocking I/O of any size and
//     alignment, safe for concurrent use.
//   - `SubmitRequest(*Request)`: Asynchronous I/O, FUA and block status. The result has a write's
//     `Epoch` and `Sequence`.
//   - `AddForwardedClient`: With `AttachOptions.IsForwarding`, lets a proxy keep a closed client's
//     writes from following a successor's.
//   - `GetSize`, `RefreshSize`: The known size; the size after asking a controller. After a resize,
//     a request beyond the old size waits until the owner serves the new one, and so do the
//     requests behind it.
//   - `GetDoneChannel`, `GetError`: The end of the device, and its cause.
//   - `GetLostWrites`: The device's own lost writes, after `ErrGenerationChanged`.
//   - `WaitUntilLossReported`: Waits until those writes are in the failover's report, or returns
//     why they are not.
//   - `GetSettledChannel`: Closes once the device has ended, and each of its writes is confirmed or
//     lost.
//   - `SaveJournal`: Returns the unreported records of an ended device, for `Client.RestoreJournal`
//     in a later process.
//   - `WatchJournal`, `GetJournalIdentity`: Give the same records to an observer before each reply,
//     for a process that may be killed.
//   - `GetStallDuration`: For how long a request has been pending without any reply.
//   - `Close`: Fails the pending requests with `ErrDeviceClosed`. It is the way to stop waiting for
//     an owner.
//
// A write that fails with `ErrGenerationChanged`, `ErrOutcomeUnknown` or `ErrDeviceClosed` may or
// may not have taken effect. One device holds at most 524,288 pending requests; `SubmitRequest`
// fails further ones with `ErrQueueFull`.
//
// # Changes of owner
//
// Event: result
//   - Any change of owner that loses nothing: I/O pauses. Unanswered requests are resent in their
//     original order, with no error.
//   - New attachment during any failover or move: It waits up to 2 minutes for the new owner, and
//     opens the generation that this owner serves.
//   - Quorum down: I/O continues, and a lost connection is retried at the last known address.
//   - Failover that may have lost writes (a new generation), or a new epoch that lacks one of its
//     own writes: The attachment ends, and lists its own lost writes.
//   - Volume deleted: The attachment ends.
//   - Volume resized: The size follows within about 1 s. A block device grows by itself. An NBD
//     client of `attach` must reconnect.
//
// Requests wait for as long as no owner answers. A full store (`ENOSPC`) and an unreadable block
// (`EIO`) are passed to the caller.
//
// # Attachments
//
//	device, err := cluster.AttachDevice(ctx, "db", client.AttachOptions{IsTakeover: true})
//
// `Device.Close` releases the attachment. Concurrent calls on one `Client` share their requests.
// `OpenDevice` records no attachment.
//
// `Device.SuspendAttachment` keeps the volume attached to the host. To continue that attachment,
// also after a crash, save `Device.GetAttachmentID()` and pass it as `AttachOptions{IsResuming:
// true, ResumedID: id}`. The result is `ErrFenced` if the attachment was taken over or released in
// between, even on the same host. Set `ServiceName` too, so that the host's other processes need a
// takeover meanwhile.
//
// Error: meaning
//   - `ErrHeld`: Another client has attached the volume. It also ends a device from `OpenDevice`,
//     even one that was paused until after the release.
//   - `ErrFenced`: This device's attachment was taken over or released.
//
// # Resent writes
//
// A write, trim or write-zeroes takes effect once, however often the client resends it. The client
// numbers its writes, and every replica keeps a receipt for each one whose reply the client may
// lack. An owner that gets such a write again answers with the epoch and sequence of the first
// attempt.
//
//   - Writes that a device has sent, counted from its oldest unanswered one. Value: 2,048. At the
//     bound: Later requests wait in the client.
//   - Devices with receipts in one group. Value: 1,024. At the bound: The device that has not
//     written for longest loses its receipts.
//   - Receipts in one group. Value: 131,072. At the bound: The same.
//   - Receipts of all groups on one node. Value: 64 MiB. At the bound: The same, in the groups that
//     have the most.
//
// A device that lost its receipts continues, unless it must resend a write that it sent before the
// loss. It then ends with `ErrOutcomeUnknown`, and `attach` exits with status 1. No acknowledged
// write is missing.
//
// The numbers belong to one device or one `attach` process. A write that QEMU itself resends,
// because `attach` restarted or because QEMU is connected directly to a node, is a new write.
//
// # Lost writes
//
// The client remembers the epoch, sequence, range and time of each acknowledged write, trim and
// write-zeroes until the cluster reports it durable in a second region. It compares them with the
// new generation's fork, so the list needs nothing from the old region. The records are in memory
// only, and hold no data.
//
// The client then adds its list to the failover's report, in the background. `Client.Close` waits
// for that, for about three minutes at most. If `WaitUntilLossReported` returns an error, call it
// again to repeat the upload. A host does so until a controller answers.
//
// A device that was fenced or closed keeps its records until they are confirmed or lost, or until
// `Client.Close`, since a failover can follow a takeover. A fenced `attach` waits up to 2 minutes
// for that outcome before it exits, and prints its list if a write may be lost.
// `WaitUntilLossReported` waits in the same way.
//
// `is_complete` is false if that outcome is unknown, if the volume no longer has the failover's
// report, or if a lost write's record was already discarded. A record is discarded when a forced
// promotion loses confirmed writes, or when one client's devices together hold 4,194,304 records
// (160 MiB), at which point each device with more than 1,024 discards its oldest.
//
// `is_complete` is also false if the device has written and its volume is deleted or moves to
// another tenant, because the client can then no longer see a failover. After a change of tenant,
// ask an administrator for `failover show`.
//
// # Changed blocks
//
//	snapshot, err := admin.OpenSnapshot(ctx, "db", "tuesday", "monday")
//	if err != nil {
//		return err
//	}
//	defer snapshot.Close()
//	// image is an *os.File that holds a copy of monday.
//	return snapshot.VisitChanges(ctx, func(offset, length int64) error {
//		_, err := io.Copy(io.NewOffsetWriter(image, offset), io.NewSectionReader(snapshot, offset, length))
//		return err
//	})
//
// With an empty base, `VisitChanges` visits all ranges that have data. After an error, such as a
// failover, open the snapshot again.
//
// # Events
//
//	request := &epochvolv1.ListEventsRequest{Cursor: epochvolv1.CursorNow, Wait: true}
//	for event, err := range admin.IterateEvents(ctx, request) {
//		// Check err, handle the event, and save event.GetCursor().
//	}
//
// # Load on the cluster
//
// All devices of one `Client` share one stream of events, so an idle device adds no load. The
// client also lists its busy volumes every 2 s, and its disconnected volumes every 0.5 s. It lists
// at most 10,000 volumes a second, and logs a warning when its listings begin to fail. A snapshot's
// proxy lists the volume every 2 s while it has a connection.
package client
