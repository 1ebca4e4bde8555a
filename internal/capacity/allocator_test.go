package capacity

import "testing"

func createAllocator(liveBytes, furtherCopyBytes uint64) (*Allocator, *Usage) {
	usage := &Usage{UsableBytes: 100, LiveBytes: liveBytes, FurtherCopyBytes: furtherCopyBytes}
	return NewAllocator(func() Usage { return *usage }), usage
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
		reservation, missingBytes := allocator.ReserveBytes(Class(class), expected+1)
		expectBytes(t, "missingBytes", missingBytes, 1)
		expectBytes(t, "remainingBytes of a refusal", reservation.GetRemainingBytes(), 0)
		reservation, _ = allocator.ReserveBytes(Class(class), expected)
		expectBytes(t, "remainingBytes", reservation.GetRemainingBytes(), expected)
	}
}

func TestTwoCopiesCannotReserveTheSameSpace(t *testing.T) {
	allocator, usage := createAllocator(60, 0)
	first, _ := allocator.ReserveBytes(ClassRemoteCopy, 20)
	usage.LiveBytes += 5
	first.LimitBytes(first.GetRemainingBytes() - 5)
	_, missingBytes := allocator.ReserveBytes(ClassRemoteCopy, 20)
	expectBytes(t, "missingBytes", missingBytes, 10)
	first.ReleaseBytes()
	first.ReleaseBytes()
	_, missingBytes = allocator.ReserveBytes(ClassRemoteCopy, 23)
	expectBytes(t, "missingBytes after the release", missingBytes, 0)
}

func TestHigherClassTakesTheSpaceOfALowerReservation(t *testing.T) {
	allocator, _ := createAllocator(60, 0)
	further, _ := allocator.ReserveBytes(ClassFurtherCopy, 25)
	remote, _ := allocator.ReserveBytes(ClassRemoteCopy, 28)
	expectBytes(t, "writableBytes of the further copy", allocator.GetWritableBytes(ClassFurtherCopy), 3)
	expectBytes(t, "writableBytes of the remote copy", allocator.GetWritableBytes(ClassRemoteCopy), 31)
	further.SetClass(ClassSecondCopy)
	expectBytes(t, "writableBytes behind a second copy", allocator.GetWritableBytes(ClassRemoteCopy), 6)
	further.ReleaseBytes()
	remote.ReleaseBytes()
	expectBytes(t, "reservedBytes", allocator.SumReservedBytes(ClassFurtherCopy), 0)
}

func TestNewCopyEvictsOnlyFurtherCopies(t *testing.T) {
	allocator, usage := createAllocator(85, 20)
	usage.RebuiltStandbyBytes = 30
	allocator.ReserveBytes(ClassRemoteCopy, 23)
	expectBytes(t, "excessBytes before the copy", allocator.GetExcessBytes(usage.LiveBytes), 0)
	expectBytes(t, "excessBytes after it", allocator.GetExcessBytes(usage.LiveBytes+23), 21)
	expectBytes(t, "excessBytes without 3 transient bytes", allocator.GetExcessBytes(usage.LiveBytes+20), 18)
	_, missingBytes := allocator.ReserveBytes(ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes", missingBytes, 8)
}

func TestOneRemoteCopyAtATimeTakesTheSpaceOfSecondCopies(t *testing.T) {
	allocator, usage := createAllocator(85, 0)
	usage.SecondCopyBytes = 30
	first, missingBytes := allocator.ReserveBytes(ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes of the first copy", missingBytes, 0)
	_, missingBytes = allocator.ReserveBytes(ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes of the second copy", missingBytes, 15)
	first.ReleaseBytes()
	_, missingBytes = allocator.ReserveBytes(ClassRemoteCopy, 10)
	expectBytes(t, "missingBytes after the release", missingBytes, 0)
}

func TestCopyThatAddsNothingFitsInFullStore(t *testing.T) {
	allocator, _ := createAllocator(99, 0)
	if reservation, missingBytes := allocator.ReserveBytes(ClassStandby, 0); reservation == nil {
		t.Errorf("the reservation is refused with missingBytes=%d", missingBytes)
	}
}
