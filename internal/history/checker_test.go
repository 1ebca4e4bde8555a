package history

import (
	"errors"
	"testing"
	"time"
)

// Each scenario builds two histories that differ in one detail: one keeps the promise and one violates it.
var scenarios = []struct {
	name    string
	promise Promise
	volume  Volume
	build   func(s *script, isViolating bool)
}{
	{"two regions acknowledge in one epoch", PromiseSingleOwner, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.openConnection("v", "west", selectValue[uint64](isViolating, 1, 2), 1).writeSectors(2, 0, 1)
	}},
	{"old epoch acknowledges after the API showed the new one", PromiseFencing, Volume{}, func(s *script, isViolating bool) {
		s.observeOwnership("west", 2, 1)
		if write := s.main.writeSectors(1, 0, 1); !isViolating {
			write.SendTime = 0
		}
	}},
	{"old generation acknowledges a flush after the failover", PromiseFencing, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.failOver(s.main, 1)
		s.main.addOperation(KindFlush, 0, 0).Outcome = selectValue(isViolating, OutcomeAcknowledged, OutcomeRefused)
	}},
	{"refused write is readable", PromiseRefusedWrites, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(0, 0, 1)
		write.Outcome = OutcomeRefused
		s.main.readSectors(0, selectValue(isViolating, write, nil))
	}},
	{"later write has a lower sequence", PromiseWriteOrder, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(2, 0, 1)
		if write := s.main.writeSectors(1, 1, 1); !isViolating {
			write.SendTime = 0
		}
	}},
	{"two writes share a sequence", PromiseWriteOrder, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.main.writeSectors(selectValue[uint64](isViolating, 1, 2), 1, 1).SendTime = 0
	}},
	{"prefix has a hole", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(1, 0, 1), s.main.writeSectors(2, 1, 1)
		next, _ := s.failOver(s.main, 2)
		next.readSectors(0, selectValue(isViolating, nil, first), second)
	}},
	{"write beyond the fork is readable", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(1, 0, 3), s.main.writeSectors(2, 1, 1)
		s.main.readSectors(0, first, second, first)
		next, _ := s.failOver(s.main, 1)
		next.readSectors(0, first, selectValue(isViolating, second, first), first)
	}},
	{"trim beyond the fork takes effect", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 9, 1)
		s.main.zeroSectors(2, 0, 1<<21)
		s.main.readSectors(9, nil)
		next, _ := s.failOver(s.main, 1)
		next.readSectors(9, selectValue(isViolating, nil, write))
	}},
	{"unanswered write is readable although the fork precedes it", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		unanswered := s.main.writeSectors(0, 0, 1)
		next, _ := s.failOver(s.main, selectValue[uint64](isViolating, 1, 2))
		next.readSectors(0, unanswered)
	}},
	{"more unanswered writes survive than the fork allows", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(0, 0, 1), s.main.writeSectors(0, 1, 1)
		next, _ := s.failOver(s.main, selectValue[uint64](isViolating, 1, 2))
		next.readSectors(0, first, second)
	}},
	{"unanswered write survives in part", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		unanswered := s.main.writeSectors(0, 0, 2)
		next, _ := s.failOver(s.main, 1)
		next.readSectors(0, unanswered)
		next.readSectors(1, selectValue(isViolating, nil, unanswered))
	}},
	{"new epoch reuses a surviving sequence", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		next, _ := s.failOver(s.main, 1)
		next.writeSectors(selectValue[uint64](isViolating, 1, 2), 0, 1)
		next.readSectors(5, nil)
	}},
	{"second failover has a lower fork", PromiseExactPrefix, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(1, 0, 1), s.main.writeSectors(2, 0, 1)
		west, _ := s.failOver(s.main, 2)
		west.readSectors(0, west.writeSectors(3, 0, 1))
		north, _ := s.failOver(west, 1)
		north.readSectors(0, selectValue(isViolating, second, first))
	}},
	{"write 5 s before the fault is lost", PromiseLossWindow, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.now += time.Second
		s.main.writeSectors(2, 0, 1)
		s.now += selectValue(isViolating, LossWindow, LossWindow-time.Millisecond)
		s.addEvent(Event{Fault: &Fault{Time: s.now - time.Second, Region: "north"}})
		s.addEvent(Event{Fault: &Fault{Time: s.now, Region: "east"}})
		s.now += time.Minute
		s.failOver(s.main, 1)
	}},
	{"write 5 s before the last acknowledgement is lost", PromiseLossWindow, Volume{}, func(s *script, isViolating bool) {
		s.addEvent(Event{Fault: &Fault{}})
		s.main.writeSectors(1, 0, 1)
		s.now += LossWindow
		s.main.writeSectors(2, 0, 1)
		s.failOver(s.main, selectValue[uint64](isViolating, 0, 1))
	}},
	{"complete report omits a lost write", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		write, zeroing := s.main.writeSectors(1, 0, 1), s.main.zeroSectors(2, 8, 8)
		_, report := s.failOver(s.main, 0)
		s.listLostWrite(report, write, 1)
		if !isViolating {
			s.listLostWrite(report, zeroing, 2)
		}
	}},
	{"report lists a surviving write", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		_, report := s.failOver(s.main, selectValue[uint64](isViolating, 1, 0))
		s.listLostWrite(report, write, 1)
	}},
	{"report has a wrong checksum", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		_, report := s.failOver(s.main, 0)
		s.listLostWrite(report, write, 1).Checksum += selectValue[uint32](isViolating, 1, 0)
	}},
	{"report lists a write that nobody sent", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		unanswered := s.main.writeSectors(0, 0, 1)
		_, report := s.failOver(s.main, 0)
		s.listLostWrite(report, unanswered, 1).Offset += selectValue[uint64](isViolating, SectorBytes, 0)
	}},
	{"listed unanswered write is readable", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(0, 0, 1), s.main.writeSectors(0, 1, 1)
		next, report := s.failOver(s.main, 1)
		s.listLostWrite(report, selectValue(isViolating, first, second), 2)
		next.readSectors(0, first, nil)
	}},
	{"fork exceeds every write", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.main.writeSectors(0, 0, 1)
		s.failOver(s.main, selectValue[uint64](isViolating, 3, 2))
	}},
	{"generation changes without a report", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		if !isViolating {
			s.failOver(s.main, 0)
		}
		s.observeOwnership("west", 2, 2)
	}},
	{"write is missing after an owner restart", PromiseNoSilentLoss, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		s.observeOwnership("east", 2, 1)
		s.openConnection("v", "east", 2, 1).readSectors(0, selectValue(isViolating, nil, write))
	}},
	{"restarted owner reuses a sequence", PromiseNoSilentLoss, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		next := s.openConnection("v", "east", 2, 1)
		next.writeSectors(selectValue[uint64](isViolating, 1, 2), 1, 1)
		next.readSectors(5, nil)
	}},
	{"lossless report excludes an acknowledged write", PromiseNoSilentLoss, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		next, report := s.failOver(s.main, selectValue[uint64](isViolating, 0, 1))
		report.IsLossPossible, next.Generation = false, 1
		next.readSectors(5, nil)
	}},
	{"flush on another connection covers a lost write", PromiseSynchronousDurability, Volume{IsSynchronous: true}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		s.openConnection("v", "east", 1, 1).addOperation(KindFlush, 0, 0)
		s.main.writeSectors(2, 0, 1)
		s.failOver(s.main, selectValue[uint64](isViolating, 0, 1))
	}},
	{"flush covers a lost write of another volume of the group", PromiseSynchronousDurability, Volume{Group: "g", IsSynchronous: true}, func(s *script, isViolating bool) {
		other := s.addVolume("w", Volume{Group: "g"})
		other.writeSectors(1, 0, 1)
		s.main.addOperation(KindFlush, 0, 0)
		s.failOver(s.main, selectValue[uint64](isViolating, 0, 1))
		s.failOver(other, selectValue[uint64](isViolating, 0, 1))
	}},
	{"FUA write is lost without force", PromiseSynchronousDurability, Volume{IsSynchronous: true}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1).IsFUA = true
		_, report := s.failOver(s.main, 0)
		report.IsForced = !isViolating
	}},
	{"read misses an acknowledged write", PromiseNoStaleRead, Volume{}, func(s *script, isViolating bool) {
		first, second := s.main.writeSectors(1, 0, 1), s.main.writeSectors(2, 0, 1)
		if read := s.main.readSectors(0, first); !isViolating {
			read.SendTime = second.SendTime
		}
	}},
	{"read misses what an earlier read returned", PromiseNoStaleRead, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		s.main.readSectors(0, write)
		s.main.readSectors(0, selectValue(isViolating, nil, write))
		write.CompleteTime = s.advanceTime()
	}},
	{"read returns zeros without a concurrent trim", PromiseNoStaleRead, Volume{}, func(s *script, isViolating bool) {
		s.main.writeSectors(1, 0, 1)
		read := s.main.readSectors(0, nil)
		if zeroing := s.main.zeroSectors(2, 0, 1); !isViolating {
			zeroing.SendTime = read.SendTime
		}
	}},
	{"first attempt of a resent write takes effect late", PromiseNoStaleRead, Volume{}, func(s *script, isViolating bool) {
		unanswered := s.main.writeSectors(0, 0, 1)
		s.main.writeSectors(2, 0, 1).WriteID = unanswered.WriteID
		later := s.main.writeSectors(3, 0, 1)
		s.main.readSectors(0, selectValue(isViolating, unanswered, later))
		s.main.writeSectors(4, 1, 1)
	}},
	{"old generation answers a read after the failover", PromiseNoStaleRead, Volume{}, func(s *script, isViolating bool) {
		s.failOver(s.main, 0)
		if read := s.main.readSectors(0, nil); !isViolating {
			read.SendTime = 0
		}
	}},
	{"read returns corrupt data", PromiseDataIntegrity, Volume{IsReused: true}, func(s *script, isViolating bool) {
		s.main.readSectors(0, nil).Runs[0].Content = selectValue(isViolating, ContentCorrupt, ContentEarlierRun)
	}},
	{"new volume holds data of an earlier run", PromiseDataIntegrity, Volume{}, func(s *script, isViolating bool) {
		s.main.readSectors(0, nil).Runs[0].Content = selectValue(isViolating, ContentEarlierRun, ContentZero)
	}},
	{"current owner opens an outdated name", PromiseOutdatedExport, Volume{}, func(s *script, isViolating bool) {
		s.failOver(s.main, 0)
		s.addEvent(Event{ExportProbe: &ExportProbe{Volume: "v", Generation: 1, IsRefused: !isViolating}})
	}},
	{"outdated name reaches the new epoch", PromiseOutdatedExport, Volume{}, func(s *script, isViolating bool) {
		s.failOver(s.main, 0)
		s.addEvent(Event{ExportProbe: &ExportProbe{Volume: "v", Generation: 1, IsRefused: true}})
		s.openConnection("v", "west", 2, selectValue[uint64](isViolating, 1, 2)).writeSectors(1, 0, 1)
	}},
	{"volume moves to a resyncing region", PromiseResynchronization, Volume{}, func(s *script, isViolating bool) {
		s.observeRegions(RegionActive, RegionResyncing)
		s.main.writeSectors(1, 0, 1)
		s.openConnection("v", "west", 2, 1).writeSectors(2, 0, 1)
		s.observeRegions(RegionActive, selectValue(isViolating, RegionResyncing, RegionActive))
	}},
	{"promotion into a resyncing region needs a second failure", PromiseResynchronization, Volume{}, func(s *script, isViolating bool) {
		s.observeRegions(RegionActive, RegionResyncing)
		s.main.writeSectors(1, 0, 1)
		s.failOver(s.main, 1)
		s.observeRegions(selectValue(isViolating, RegionActive, RegionFailed), RegionResyncing)
	}},
	{"volumes of a group report different forks", PromiseGroupConsistency, Volume{Group: "g"}, func(s *script, isViolating bool) {
		other := s.addVolume("w", Volume{Group: "g"})
		s.main.writeSectors(1, 0, 1)
		other.writeSectors(2, 0, 1)
		s.failOver(s.main, 1)
		s.failOver(other, selectValue[uint64](isViolating, 2, 1))
	}},
	{"one volume of a group keeps a write beyond the fork", PromiseExactPrefix, Volume{Group: "g"}, func(s *script, isViolating bool) {
		other := s.addVolume("w", Volume{Group: "g"})
		first, second := s.main.writeSectors(1, 0, 1), other.writeSectors(2, 0, 1)
		next, _ := s.failOver(s.main, 1)
		nextOther, _ := s.failOver(other, 1)
		next.readSectors(0, first)
		nextOther.readSectors(0, selectValue(isViolating, second, nil))
	}},
	{"fork exceeds the writes and the deleted snapshots", PromiseLossReport, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		s.observeOwnership("east", 1, 1).SnapshotAndResizeCount = 2
		next, _ := s.failOver(s.main, selectValue[uint64](isViolating, 4, 3))
		next.readSectors(0, write)
	}},
	{"new connection has the size before a resize", PromiseResize, Volume{}, func(s *script, isViolating bool) {
		s.observeOwnership("east", 1, 1).ServedSizeBytes = 2 << 30
		s.openConnection("v", "east", 1, 1).SizeBytes = selectValue[uint64](isViolating, 1<<30, 2<<30)
	}},
	{"failover undoes a resize", PromiseResize, Volume{}, func(s *script, isViolating bool) {
		s.observeOwnership("east", 1, 1).ServedSizeBytes = 2 << 30
		connection, _ := s.failOver(s.main, 0)
		connection.SizeBytes = selectValue[uint64](isViolating, 1<<30, 2<<30)
	}},
	{"snapshot contains a later write", PromiseSnapshot, Volume{}, func(s *script, isViolating bool) {
		first, later := s.main.writeSectors(1, 0, 1), s.main.writeSectors(3, 0, 1)
		s.main.readSectors(0, later)
		s.openSnapshot(2).readSectors(0, selectValue(isViolating, later, first))
	}},
	{"snapshot lacks an earlier write", PromiseSnapshot, Volume{}, func(s *script, isViolating bool) {
		write := s.main.writeSectors(1, 0, 1)
		s.main.zeroSectors(3, 0, 1)
		s.openSnapshot(2).readSectors(0, selectValue(isViolating, nil, write))
	}},
}

func TestCheckerAcceptsValidAndRejectsViolatingHistories(t *testing.T) {
	var isTested [promiseCount]bool
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			checkScenario := func(isViolating bool) *Result {
				s := newScript(scenario.volume)
				scenario.build(s, isViolating)
				return checkHistories(t, s.encodeHistory(t, testStartTime))
			}
			valid, violating := checkScenario(false), checkScenario(true)
			if err := valid.GetError(); err != nil {
				t.Errorf("valid history: %v", err)
			}
			if promise := violating.Promises[scenario.promise]; promise.ViolationCount == 0 || !errors.Is(violating.GetError(), ErrViolation) {
				t.Errorf("violating history: error is %v, expected a violation of %s", violating.GetError(), promise.Name)
			}
			if valid.Promises[scenario.promise].CaseCount > 0 {
				isTested[scenario.promise] = true
			}
		})
	}
	for promise, texts := range promiseTexts {
		if !isTested[promise] {
			t.Errorf("no valid history counts a case of %s", texts.name)
		}
	}
}

func TestFaultAppliesToEveryHistoryByWallClock(t *testing.T) {
	loser := newScript(Volume{})
	loser.main.writeSectors(1, 0, 1)
	loser.now += time.Minute
	loser.failOver(loser.main, 0)
	injector := &script{}
	injector.addEvent(Event{Fault: &Fault{Time: time.Second}})
	for startOffset, expected := range map[time.Duration]uint64{time.Second: 0, 10 * time.Second: 1} {
		result := checkHistories(t, loser.encodeHistory(t, testStartTime), injector.encodeHistory(t, testStartTime.Add(startOffset)))
		if actual := result.Promises[PromiseLossWindow].ViolationCount; actual != expected || result.LostWriteCount != 1 {
			t.Errorf("startOffset=%s: violations=%d lostWrites=%d, expected %d and 1", startOffset, actual, result.LostWriteCount, expected)
		}
	}
}
