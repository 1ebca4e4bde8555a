package capacity

import "testing"

func createAllocator(liveBytes, thirdCopyBytes uint64) (*Allocator, *Usage) {
	usage := &Usage{UsableBytes: 100, LiveBytes: liveBytes}
	usage.EvictableBytes[KindThirdCopy] = thirdCopyBytes
	return NewAllocator(func() Usage { return *usage }), usage
}

func reserveBytes(allocator *Allocator, class Class, sizeBytes uint64) (reservation *Reservation, missingBytes uint64) {
	request := Request{Class: class, GrowthBytes: int64(sizeBytes)}
	reservation, decision := allocator.ReserveBytes(request, request.GrowthBytes, nil)
	if decision.Verdict != Admit {
		missingBytes = uint64(-decision.SpareBytes)
	}
	return reservation, missingBytes
}

func expectBytes(t *testing.T, name string, actual, expected uint64) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%d, expected %d", name, actual, expected)
	}
}

func TestReservationLimitsOfTheClasses(t *testing.T) {
	for class, expected := range [ClassCount]uint64{7, 20, 17, 21, 24, 27, 30} {
		allocator, _ := createAllocator(80, 10)
		reservation, missingBytes := reserveBytes(allocator, Class(class), expected+1)
		expectBytes(t, "missingBytes", missingBytes, 1)
		expectBytes(t, "remainingBytes of a refusal", reservation.GetRemainingBytes(), 0)
		reservation, _ = reserveBytes(allocator, Class(class), expected)
		expectBytes(t, "remainingBytes", reservation.GetRemainingBytes(), expected)
	}
}

func TestTwoCopiesCannotReserveTheSameSpace(t *testing.T) {
	allocator, usage := createAllocator(60, 0)
	first, _ := reserveBytes(allocator, ClassRemoteCopy, 20)
	usage.LiveBytes += 5
	first.LimitBytes(first.GetRemainingBytes() - 5)
	_, missingBytes := reserveBytes(allocator, ClassRemoteCopy, 20)
	expectBytes(t, "missingBytes", missingBytes, 10)
	first.ReleaseBytes()
	first.ReleaseBytes()
	_, missingBytes = reserveBytes(allocator, ClassRemoteCopy, 23)
	expectBytes(t, "missingBytes after the release", missingBytes, 0)
}

func TestHigherClassTakesTheSpaceOfALowerReservation(t *testing.T) {
	allocator, _ := createAllocator(60, 0)
	further, _ := reserveBytes(allocator, ClassFurtherCopy, 25)
	remote, _ := reserveBytes(allocator, ClassRemoteCopy, 28)
	expectBytes(t, "writableBytes of the further copy", allocator.GetWritableBytes(ClassFurtherCopy), 3)
	expectBytes(t, "writableBytes of the remote copy", allocator.GetWritableBytes(ClassRemoteCopy), 31)
	further.SetClass(ClassSecondCopy)
	expectBytes(t, "writableBytes behind a second copy", allocator.GetWritableBytes(ClassRemoteCopy), 6)
	further.ReleaseBytes()
	remote.ReleaseBytes()
	expectBytes(t, "reservedBytes", allocator.getUsageWithout(nil).sumReservedBytes(ClassFurtherCopy), 0)
}

func TestNewCopyEvictsOnlyFurtherCopies(t *testing.T) {
	allocator, usage := createAllocator(85, 20)
	usage.EvictableBytes[KindRebuiltCopy] = 30
	reserveBytes(allocator, ClassRemoteCopy, 23)
	getExcessBytes := func(lastingBytes uint64) uint64 {
		return allocator.getUsageWithout(nil).GetExcessBytes(Fill{LastingBytes: lastingBytes}, KindThirdCopy)
	}
	expectBytes(t, "excessBytes before the copy", getExcessBytes(usage.LiveBytes), 0)
	expectBytes(t, "excessBytes after it", getExcessBytes(usage.LiveBytes+23), 21)
	expectBytes(t, "excessBytes without 3 transient bytes", getExcessBytes(usage.LiveBytes+20), 18)
	_, missingBytes := reserveBytes(allocator, ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes", missingBytes, 8)
}

func TestOneRemoteCopyForEachPermissionTakesTheSpaceOfSecondCopies(t *testing.T) {
	allocator, usage := createAllocator(85, 0)
	usage.EvictableBytes[KindSecondCopy] = 30
	_, missingBytes := reserveBytes(allocator, ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes without a permission", missingBytes, 7)
	allocator.PermitSecondCopyEviction()
	first, missingBytes := reserveBytes(allocator, ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes of the first copy", missingBytes, 0)
	first.ReleaseBytes()
	_, missingBytes = reserveBytes(allocator, ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes after the permission was used", missingBytes, 7)
	reserveBytes(allocator, ClassRemoteCopy, 1)
	allocator.PermitSecondCopyEviction()
	_, missingBytes = reserveBytes(allocator, ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes beside another reservation", missingBytes, 8)
	expectBytes(t, "delayCount", allocator.GetDelayCount(), 4)
}

func TestPermissionCoversSmallCopiesUpToTheMargin(t *testing.T) {
	allocator, usage := createAllocator(8800, 0)
	usage.UsableBytes, usage.EvictableBytes[KindSecondCopy] = 10_000, 3000
	allocator.PermitSecondCopyEviction()
	for range 10 {
		reserveBytes(allocator, ClassRemoteCopy, 30)
	}
	expectBytes(t, "reservedBytes", allocator.GetReservedBytes(ClassRemoteCopy), 120)
}

func TestRefusalKeepsThePreviousReservation(t *testing.T) {
	allocator, _ := createAllocator(80, 0)
	previous, _ := reserveBytes(allocator, ClassRemoteCopy, 6)
	kept, _ := allocator.ReserveBytes(Request{Class: ClassRemoteCopy, GrowthBytes: 11}, 11, previous)
	expectBytes(t, "remainingBytes after a refusal", kept.GetRemainingBytes(), 6)
	allocator.ReserveBytes(Request{Class: ClassRemoteCopy, GrowthBytes: 10}, 12, previous)
	expectBytes(t, "reservedBytes", allocator.reservedBytes[ClassRemoteCopy], 12)
}

func TestCopyThatAddsNothingFitsInFullStore(t *testing.T) {
	allocator, _ := createAllocator(99, 0)
	if reservation, missingBytes := reserveBytes(allocator, ClassStandby, 0); reservation == nil {
		t.Errorf("the reservation is refused with missingBytes=%d", missingBytes)
	}
}
