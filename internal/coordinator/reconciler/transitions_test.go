package reconciler

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/replicaset"
)

// transitionTest changes the state of newFixture, and lists the plans that follow. Between two
// plans the owner reads the record, and every transfer finishes.
type transitionTest struct {
	name          string
	change        func(*fixture)
	expectedPlans []string
}

func runTransitionTests(t *testing.T, tests []transitionTest) {
	t.Helper()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.change(f)
			var actualPlans []string
			for range test.expectedPlans {
				actualPlans = append(actualPlans, f.describePlan())
				f.reportProgress()
			}
			if !slices.Equal(actualPlans, test.expectedPlans) {
				t.Errorf("the plans are\n%q, expected\n%q", actualPlans, test.expectedPlans)
			}
		})
	}
}

func TestStandbyNodeTransitions(t *testing.T) {
	t.Parallel()
	addInterimStandby := func(f *fixture) {
		f.addReplica("west-2", replicaset.Standby, replicaset.Learner, replicaset.LogOnly).AwaitedNode = "west-1"
	}
	runTransitionTests(t, []transitionTest{
		{"no fault", func(*fixture) {}, []string{"steady"}},
		{"drain", func(f *fixture) { f.drainNode("west-1") }, []string{
			"add-learner west-2 standby", "count west-2, stop-counting west-1",
			"retire west-1, floor", "remove west-1", "steady",
		}},
		{"drain without space", func(f *fixture) {
			f.drainNode("west-1")
			f.fillRegion("west")
		}, []string{"blocked west-1"}},
		{"cancelled drain", func(f *fixture) {
			f.addReplica("west-2", replicaset.Standby, replicaset.Learner, replicaset.Full)
		}, []string{"retire west-2", "remove west-2", "steady"}},
		{"short absence", func(f *fixture) {
			f.stopNode("west-1", NodeDown)
			f.nodes["west-1"].Downtime = WitnessTimeout - 1
		}, []string{"wait"}},
		{"silence", func(f *fixture) { f.stopNode("west-1", NodeDown) }, []string{"suspend west-1", "retire west-1, floor", "wait"}},
		{"timeout of an idle group", func(f *fixture) { f.stopNode("west-1", NodeTimedOut) }, []string{
			"suspend west-1", "retire west-1, floor", "wait",
		}},
		{"timeout of a busy group", func(f *fixture) {
			f.stopNode("west-1", NodeTimedOut)
			f.WriteBytesPerSecond = 1e6
		}, []string{"add-learner west-2 interim-standby, suspend west-1", "retire west-1, floor", "wait"}},
		{"timeout with a retired copy", func(f *fixture) {
			f.stopNode("west-1", NodeTimedOut)
			f.addReplica("west-3", replicaset.Mirror, replicaset.Retired, replicaset.Full)
		}, []string{"add-counted west-3 standby, suspend west-1"}},
		{"timeout without a witness", func(f *fixture) {
			f.stopNode("west-1", NodeTimedOut)
			f.isCutOff["north-1"] = true
		}, []string{"add-counted west-2 standby, stop-counting west-1"}},
		{"awaited node returns", addInterimStandby, []string{"retire west-2", "remove west-2", "steady"}},
		{"awaited node expires", func(f *fixture) {
			addInterimStandby(f)
			f.stopNode("west-1", NodeExpired)
		}, []string{"count west-2, stop-counting west-1", "retire west-1, floor", "remove west-1", "steady"}},
		{"suspended standby returns", func(f *fixture) {
			f.addReplica("west-1", replicaset.Standby, replicaset.Retired, replicaset.Full)
		}, []string{"add-counted west-1 standby", "steady"}},
		{"old disk may overtake a first copy", func(f *fixture) {
			f.addReplica("west-3", replicaset.Standby, replicaset.Retired, replicaset.Full)
			f.getReplica("west-1").Progress.IsComplete, f.Backfill.MissingBytes = false, 1
		}, []string{"add-learner west-3 standby"}},
		{"paused first copy", func(f *fixture) {
			f.getReplica("west-1").Progress.IsComplete, f.Backfill.MissingBytes = false, 1
			f.nodes["west-1"].IsCopyPaused = true
		}, []string{"blocked west-1"}},
		{"paused first copy beside a complete witness", func(f *fixture) {
			f.failRegion("north")
			f.Replicas = f.Replicas.ApplyActions(replicaset.Action{Kind: replicaset.Retire, Assignment: f.getReplica("north-1").Assignment})
			f.addReplica("west-2", replicaset.Witness, replicaset.Counted, replicaset.LogOnly).Progress.IsComplete = true
			f.getReplica("west-1").Progress.IsComplete, f.Backfill.MissingBytes, f.IsStandbyUnproven = false, 1, true
			f.nodes["west-1"].IsCopyPaused = true
		}, []string{"reassign west-2 standby, reassign west-1 witness"}},
		{"lost store", func(f *fixture) { f.replaceDisk("west-1") }, []string{
			"stop-counting west-1", "retire west-1, add-counted west-1 standby, floor", "steady",
		}},
		{"reference in the standby's region", func(f *fixture) {
			f.addReplica("west-3", replicaset.Mirror, replicaset.Retired, replicaset.Full).Integrity = replicaset.Authoritative
		}, []string{"add-learner west-3 standby", "count west-3, stop-counting west-1"}},
	})
}

// addOptionalStandby makes north-1 the standby in place of west-1.
func addOptionalStandby(f *fixture) {
	f.addReplica("west-1", replicaset.Witness, replicaset.Counted, replicaset.LogOnly)
	f.addReplica("north-1", replicaset.Standby, replicaset.Counted, replicaset.Full).ReplacedNode = "west-1"
}

func TestStandbyRegionTransitions(t *testing.T) {
	t.Parallel()
	const exchange = "reassign north-1 standby, reassign west-1 witness"
	const reversal = "reassign west-1 standby, reassign north-1 witness"
	runTransitionTests(t, []transitionTest{
		{"move", func(f *fixture) { f.Policy.MoveRegion = "north" }, []string{exchange, "wait"}},
		{"move to a witness without space", func(f *fixture) {
			f.Policy.MoveRegion, f.lacksSpace["north-1"] = "north", true
		}, []string{"add-counted north-2 standby, reassign west-1 witness, stop-counting north-1"}},
		{"move to a region without space", func(f *fixture) {
			f.Policy.MoveRegion = "north"
			f.fillRegion("north")
		}, []string{"blocked north-1"}},
		{"abandoned move", func(f *fixture) {
			f.Policy.MoveRegion, f.getReplica("north-1").Progress.IsComplete = "west", true
			f.failRegion("west")
		}, []string{"reassign north-1 standby, add-counted north-2 witness, suspend west-1"}},
		{"overdue while the mirror receives the second copy", func(f *fixture) {
			f.failRegion("west")
			f.IsStandbyOverdue, f.IsDegraded, f.getReplica("east-2").Progress.IsComplete = true, true, false
		}, []string{"add-counted north-2 spare"}},
		{"chosen region", func(f *fixture) { f.Policy.StandbyRegion = "north" }, []string{exchange, "steady"}},
		{"chosen region awaits the substitute's copy", func(f *fixture) {
			f.Policy.StandbyRegion, f.getReplica("west-1").Progress.IsComplete = "north", false
		}, []string{"wait", exchange}},
		{"cut link", func(f *fixture) {
			f.isCutOff["west-1"], f.IsStandbyOverdue, f.IsDegraded = true, true, true
		}, []string{"reassign north-1 optional-standby, reassign west-1 witness"}},
		{"pending clone behind a cut link", func(f *fixture) {
			f.IsPendingClone, f.EpochAge, f.isCutOff["west-1"] = true, WitnessTimeout, true
			f.Policy.MoveRegion = "west"
		}, []string{exchange, "wait"}},
		{"pending clone awaits the relay", func(f *fixture) {
			f.IsPendingClone, f.EpochAge, f.isCutOff["west-1"], f.HasStandbyCloneSource = true, WitnessTimeout, true, true
			f.getReplica("west-1").Progress.IsComplete = false
		}, []string{"wait"}},
		{"pending clone without a relay", func(f *fixture) {
			f.IsPendingClone, f.EpochAge, f.isCutOff["west-1"], f.HasStandbyCloneSource = true, f.Policy.NodeTimeout, true, true
		}, []string{exchange}},
		{"pending clone without a usable region", func(f *fixture) {
			f.IsPendingClone, f.EpochAge, f.isCutOff["west-1"], f.isCutOff["north-1"] = true, WitnessTimeout, true, true
			f.getReplica("west-1").Progress.IsComplete = false
		}, []string{"blocked west-1"}},
		{"link stays cut", func(f *fixture) {
			addOptionalStandby(f)
			f.isCutOff["west-1"] = true
		}, []string{"wait", "wait"}},
		{"optional copy holds the only remote range", func(f *fixture) {
			addOptionalStandby(f)
			f.isCutOff["west-1"], f.IsOptionalCopyNeeded = true, true
		}, []string{"reassign north-1 standby"}},
		{"former standby returns behind", addOptionalStandby, []string{"reassign north-1 standby", "steady"}},
		{"former standby returns ahead", func(f *fixture) {
			addOptionalStandby(f)
			f.Backfill.MissingBytes = 1
		}, []string{reversal}},
		{"optional copy is evicted", func(f *fixture) {
			addOptionalStandby(f)
			f.isCutOff["west-1"], f.getReplica("north-1").Progress.IsEvicted = true, true
		}, []string{reversal}},
		{"witness is the reference", func(f *fixture) {
			f.getReplica("north-1").Integrity = replicaset.Authoritative
		}, []string{exchange, "steady"}},
	})
}

func TestWitnessTransitions(t *testing.T) {
	t.Parallel()
	const replacement = "add-counted north-2 witness, stop-counting north-1"
	loseLastGrantor := func(f *fixture) {
		f.failRegion("west")
		f.replaceDisk("north-1")
		f.drainNode("north-2")
		f.drainNode("north-3")
		f.IsServing = false
	}
	runTransitionTests(t, []transitionTest{
		{"absence", func(f *fixture) { f.stopNode("north-1", NodeDown) }, []string{
			replacement, "retire north-1, floor", "remove north-1", "steady",
		}},
		{"absence with needed data", func(f *fixture) {
			f.stopNode("north-1", NodeDown)
			f.getReplica("north-1").Progress.IsReleased = false
		}, []string{"wait"}},
		{"drain while the owner has no lease", func(f *fixture) {
			f.drainNode("north-1")
			f.IsServing = false
		}, []string{replacement, "wait"}},
		{"drain without another node", func(f *fixture) {
			for _, name := range listNodeNames("north") {
				f.drainNode(name)
			}
		}, []string{"blocked north-1"}},
		{"drain during the standby's first copy", func(f *fixture) {
			f.drainNode("north-1")
			f.IsStandbyUnproven, f.getReplica("north-1").Progress.IsComplete = true, true
		}, []string{"wait"}},
		{"only grantor is cut off", func(f *fixture) {
			f.failRegion("west")
			f.isCutOff["north-1"], f.IsServing, f.EpochAge = true, false, time.Minute
		}, []string{"add-counted north-2 witness, add-counted north-3 spare, stop-counting north-1"}},
		{"failed region", func(f *fixture) { f.failRegion("north") }, []string{
			"add-counted west-2 witness, stop-counting north-1", "retire north-1, floor", "remove north-1", "wait",
		}},
		{"failed region of four", func(f *fixture) {
			f.failRegion("north")
			f.remoteRegions = append(f.remoteRegions, "south")
		}, []string{"add-counted south-1 witness, stop-counting north-1"}},
		{"only grantor loses its store", loseLastGrantor, []string{
			"stop-counting north-1", "retire north-1, add-counted north-1 witness, floor=fork",
		}},
	})
}

func TestFullWitnessTransitions(t *testing.T) {
	t.Parallel()
	addFullWitness := func(f *fixture) {
		f.Policy.WitnessContent, f.getReplica("north-1").Content = replicaset.Full, replicaset.Full
		f.reportProgress()
	}
	retireFullWitness := func(f *fixture) {
		addFullWitness(f)
		f.getReplica("north-1").Status = replicaset.Retired
		f.addReplica("north-2", replicaset.Witness, replicaset.Counted, replicaset.LogOnly)
		f.reportProgress()
	}
	runTransitionTests(t, []transitionTest{
		{"second copy", func(f *fixture) { f.Policy.WitnessContent = replicaset.Full }, []string{
			"reassign north-1 full-witness", "steady",
		}},
		{"witness without space", func(f *fixture) {
			f.Policy.WitnessContent, f.lacksSpace["north-1"] = replicaset.Full, true
		}, []string{"add-counted north-2 full-witness, stop-counting north-1"}},
		{"region without space", func(f *fixture) {
			f.Policy.WitnessContent = replicaset.Full
			f.fillRegion("north")
		}, []string{"blocked north-1"}},
		{"absence", func(f *fixture) {
			addFullWitness(f)
			f.stopNode("north-1", NodeTimedOut)
		}, []string{"add-counted north-2 witness, stop-counting north-1", "retire north-1, floor", "wait"}},
		{"absence while flushes wait", func(f *fixture) {
			retireFullWitness(f)
			f.stopNode("north-1", NodeTimedOut)
			f.HasRemoteHole = true
		}, []string{"reassign north-2 full-witness", "remove north-1"}},
		{"return", retireFullWitness, []string{"add-counted north-1 full-witness, stop-counting north-2"}},
		{"eviction", func(f *fixture) {
			addFullWitness(f)
			f.nodes["north-1"].IsEvictingWitnesses, f.nodes["north-1"].CanEvictWitnessCopy = true, true
		}, []string{"reassign north-1 witness"}},
		{"absent standby", func(f *fixture) {
			addFullWitness(f)
			f.stopNode("west-1", NodeDown)
		}, []string{"suspend west-1"}},
		{"exchange of roles", func(f *fixture) {
			addFullWitness(f)
			f.Policy.StandbyRegion = "north"
		}, []string{"reassign north-1 standby, reassign west-1 full-witness", "steady"}},
	})
}

func TestMirrorTransitions(t *testing.T) {
	t.Parallel()
	retireMirror := func(f *fixture) {
		f.addReplica("east-2", replicaset.Mirror, replicaset.Retired, replicaset.Full)
		f.addReplica("east-3", replicaset.Mirror, replicaset.Counted, replicaset.LogOnly)
	}
	runTransitionTests(t, []transitionTest{
		{"failure", func(f *fixture) {
			f.stopNode("east-2", NodeDown)
			f.reportProgress()
		}, []string{"add-counted east-3 mirror, retire east-2", "wait"}},
		{"return", retireMirror, []string{"add-learner east-2 full-mirror", "count east-2, remove east-3", "steady"}},
		{"absence for rebuild_delay", func(f *fixture) {
			retireMirror(f)
			f.stopNode("east-2", NodeExpired)
			f.MirrorAbsence = f.Policy.RebuildDelay
		}, []string{"reassign east-3 full-mirror", "remove east-2", "steady"}},
		{"absence without a remote copy", func(f *fixture) {
			retireMirror(f)
			f.stopNode("east-2", NodeDown)
			f.failRegion("west")
		}, []string{"add-counted north-2 spare, reassign east-3 full-mirror"}},
		{"lost store", func(f *fixture) { f.replaceDisk("east-2") }, []string{
			"remove east-2, add-counted east-2 full-mirror", "steady",
		}},
		{"drain", func(f *fixture) { f.drainNode("east-2") }, []string{
			"add-learner east-3 full-mirror", "count east-3, remove east-2", "steady",
		}},
		{"drain without space", func(f *fixture) {
			f.drainNode("east-2")
			f.fillRegion("east")
		}, []string{"reassign east-2 mirror", "add-counted east-3 mirror, remove east-2", "wait"}},
		{"drain beside a retired copy", func(f *fixture) {
			f.drainNode("east-2")
			f.addReplica("east-3", replicaset.Mirror, replicaset.Retired, replicaset.Full)
		}, []string{"add-learner east-3 full-mirror", "count east-3, remove east-2", "steady"}},
		{"drain of a repair source", func(f *fixture) {
			f.drainNode("east-2")
			f.getReplica("east-2").IsRepairSource = true
		}, []string{"add-learner east-3 full-mirror", "count east-3, retire east-2", "wait"}},
		{"eviction", func(f *fixture) {
			f.getReplica("east-2").Progress.IsEvicted, f.lacksSpace["east-2"] = true, true
		}, []string{"reassign east-2 mirror", "add-learner east-3 full-mirror", "count east-3, remove east-2", "steady"}},
		{"eviction in a full region", func(f *fixture) {
			f.getReplica("east-2").Progress.IsEvicted = true
			f.fillRegion("east")
		}, []string{"reassign east-2 mirror", "wait"}},
		{"one local copy", func(f *fixture) { f.Policy.MirrorContent = replicaset.LogOnly }, []string{
			"reassign east-2 mirror", "steady",
		}},
		{"one local copy with a repair source", func(f *fixture) {
			f.Policy.MirrorContent, f.getReplica("east-2").IsRepairSource = replicaset.LogOnly, true
		}, []string{"wait"}},
		{"former standby is the reference", func(f *fixture) {
			f.Policy.MirrorContent = replicaset.LogOnly
			f.drainNode("east-3")
			f.addReplica("east-2", replicaset.Standby, replicaset.Retired, replicaset.Full).Integrity = replicaset.Authoritative
		}, []string{"add-counted east-2 full-mirror", "wait"}},
		{"former mirror on a full node awaits the standby", func(f *fixture) {
			f.addReplica("north-2", replicaset.Mirror, replicaset.Retired, replicaset.Full)
			f.Policy.MirrorCopyRegion, f.nodes["north-2"].IsEvictingMirrors = "north", true
			f.getReplica("west-1").Progress.IsComplete = false
		}, []string{"wait", "remove north-2", "steady"}},
		{"mirrors are disabled", func(f *fixture) { f.Policy.HasMirror = false }, []string{"remove east-2", "steady"}},
		{"mirror succeeds", func(f *fixture) { f.Policy.NeedsSuccessor = true }, []string{
			"reassign east-2 successor", "wait",
		}},
		{"another node succeeds", func(f *fixture) {
			f.Policy.NeedsSuccessor, f.lacksSpace["east-2"] = true, true
		}, []string{"add-learner east-3 successor", "count east-3, remove east-2", "wait"}},
		{"no node can succeed", func(f *fixture) {
			f.Policy.NeedsSuccessor = true
			f.fillRegion("east")
		}, []string{"blocked east-1"}},
		{"cancelled handover", func(f *fixture) {
			f.addReplica("east-3", replicaset.Mirror, replicaset.Learner, replicaset.Full).IsSuccessor = true
		}, []string{"remove east-3", "steady"}},
	})
}

func TestEpochTargetOnlyFillsVacantSlots(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.drainNode("west-1")
	f.getReplica("north-1").Status = replicaset.Outgoing
	f.getReplica("east-2").Status = replicaset.Retired
	actual := strings.Join(describeActions(SelectActions(ComputeEpochTarget(&f.Group, f), f.Replicas)), ", ")
	if expected := "add-counted north-2 witness, add-counted east-3 mirror"; actual != expected {
		t.Errorf("the actions are %q, expected %q", actual, expected)
	}
}

func TestEpochTargetCountsNoThirdFollowerInARegion(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.failRegion("west")
	f.getReplica("west-1").Status = replicaset.Retired
	f.replaceDisk("west-1")
	f.addReplica("north-2", replicaset.Spare, replicaset.Counted, replicaset.LogOnly)
	if actions := SelectActions(ComputeEpochTarget(&f.Group, f), f.Replicas); len(actions) > 0 {
		t.Errorf("the actions are %q, expected none", describeActions(actions))
	}
}

func TestFailoverMakesTheFormerOwnerTheStandby(t *testing.T) {
	t.Parallel()
	for witnessContent, expectedWitness := range map[replicaset.Content]string{
		replicaset.LogOnly: "witness", replicaset.Full: "full-witness",
	} {
		f := newFixture()
		f.Owner, f.Policy.WitnessContent = f.nodes["north-1"].Member, witnessContent
		actual := strings.Join(describeActions(SelectFailoverActions(&f.Group, f, "east-1")), ", ")
		expected := "reassign west-1 " + expectedWitness + ", remove north-1, retire east-2, add-counted east-1 standby"
		if actual != expected {
			t.Errorf("the actions are %q, expected %q", actual, expected)
		}
	}
}

// The same plan exchanges the roles, so the ready learner is then in the witness's region.
func TestLearnerIsRetiredWhenTheStandbyChangesRegion(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.addReplica("west-2", replicaset.Standby, replicaset.Learner, replicaset.Full)
	f.reportProgress()
	f.Policy.MoveRegion = "north"
	const expected = "reassign north-1 standby, reassign west-1 witness, retire west-2"
	if actual := f.describePlan(); actual != expected {
		t.Errorf("the plan is %q, expected %q", actual, expected)
	}
}

func TestSharedRegionTransitions(t *testing.T) {
	t.Parallel()
	shareRegion := func(f *fixture) {
		f.failRegion("north")
		f.Replicas.Replicas = slices.DeleteFunc(f.Replicas.Replicas, func(r replicaset.Replica) bool {
			return r.Node == "north-1"
		})
		f.addReplica("west-2", replicaset.Witness, replicaset.Counted, replicaset.LogOnly)
		f.reportProgress()
	}
	shareDomain := func(f *fixture) {
		shareRegion(f)
		f.nodes["west-1"].FailureDomain, f.nodes["west-2"].FailureDomain = "host", "host"
	}
	shareDomainWithCopy := func(f *fixture) {
		shareDomain(f)
		f.Policy.WitnessContent, f.getReplica("west-2").Content = replicaset.Full, replicaset.Full
		f.reportProgress()
	}
	addSpare := func(f *fixture) {
		f.failRegion("west")
		f.getReplica("west-1").Status = replicaset.Retired
		f.addReplica("north-2", replicaset.Spare, replicaset.Counted, replicaset.LogOnly)
		f.reportProgress()
	}
	restoreRegion := func(f *fixture, region string) {
		for _, name := range listNodeNames(region) {
			f.nodes[name].State, f.nodes[name].RegionState = NodeHealthy, RegionResyncing
		}
	}
	runTransitionTests(t, []transitionTest{
		{"silent standby", func(f *fixture) {
			shareRegion(f)
			f.stopNode("west-1", NodeDown)
		}, []string{"add-counted west-3 spare, suspend west-1", "retire west-1, floor", "wait"}},
		{"silent witness", func(f *fixture) {
			shareRegion(f)
			f.stopNode("west-2", NodeDown)
		}, []string{"add-counted west-3 witness, stop-counting west-2"}},
		{"witness in the standby's domain", shareDomain, []string{"add-counted west-3 witness, stop-counting west-2"}},
		{"second copy in the standby's domain", shareDomainWithCopy, []string{
			"add-counted west-3 full-witness, stop-counting west-2", "retire west-2, floor", "remove west-2", "wait",
		}},
		{"second copy without room in another domain", func(f *fixture) {
			shareDomainWithCopy(f)
			f.lacksSpace["west-3"] = true
		}, []string{"wait"}},
		{"loss of a domain with both followers", func(f *fixture) {
			shareDomain(f)
			f.stopNode("west-1", NodeDown)
			f.stopNode("west-2", NodeDown)
		}, []string{"add-counted west-3 witness, stop-counting west-2"}},
		{"return of the witness's region", func(f *fixture) {
			shareRegion(f)
			restoreRegion(f, "north")
		}, []string{"add-counted north-1 witness, stop-counting west-2"}},
		{"silent witness beside a spare", func(f *fixture) {
			addSpare(f)
			f.stopNode("north-1", NodeDown)
		}, []string{"reassign north-2 witness, add-counted north-3 spare, stop-counting north-1"}},
		{"silent spare", func(f *fixture) {
			addSpare(f)
			f.stopNode("north-2", NodeDown)
		}, []string{"add-counted north-3 spare, stop-counting north-2"}},
		{"overdue standby", func(f *fixture) {
			addSpare(f)
			f.IsStandbyOverdue = true
		}, []string{"reassign north-1 standby, reassign north-2 witness"}},
		{"return of the standby's region", func(f *fixture) {
			addSpare(f)
			restoreRegion(f, "west")
		}, []string{"add-counted west-1 standby, stop-counting north-2"}},
	})
}

// The former owner in the failed region is listed after the standby that has restarted.
func TestRestartedStandbyReturnsBesideACopyInAFailedRegion(t *testing.T) {
	t.Parallel()
	f := newFixture()
	f.failRegion("north")
	f.getReplica("west-1").Status, f.getReplica("north-1").Status = replicaset.Retired, replicaset.Retired
	f.addReplica("north-2", replicaset.Standby, replicaset.Retired, replicaset.Full)
	f.addReplica("west-2", replicaset.Witness, replicaset.Counted, replicaset.LogOnly)
	f.reportProgress()
	if actual, expected := f.describePlan(), "add-counted west-1 standby"; !strings.Contains(actual, expected) {
		t.Errorf("the plan is %q, expected %q", actual, expected)
	}
}
