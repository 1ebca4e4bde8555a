package exports

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/replication"
	"github.com/epochvol/epochvol/internal/wire"
)

// testEngine has one group, and records the target of the last handle.
type testEngine struct {
	group  replication.GroupView
	target replication.Target
	// hasTimedOut means that the condition of the last CallWhen did not hold.
	hasTimedOut bool
}

func (*testEngine) IsReady() bool { return true }

func (e *testEngine) FindVolumeGroup(volumeName string) *replication.GroupView {
	if e.group.Record.FindVolume(volumeName) == nil {
		return nil
	}
	return &e.group
}

func (e *testEngine) ListOwnedGroups() []*replication.GroupView {
	return []*replication.GroupView{&e.group}
}

func (e *testEngine) CallWhen(_ time.Duration, condition func() bool, done func(bool)) {
	e.hasTimedOut = !condition()
	done(true)
}

func (e *testEngine) OpenHandle(target replication.Target, _ replication.Connection, _ func()) (*replication.Handle, error) {
	e.target = target
	return &replication.Handle{}, nil
}

func (e *testEngine) openExport(name string, client Client) (export *Export, err error) {
	directory := Directory{Engine: e, NodeName: "east-1"}
	directory.OpenExport(name, client, nil, func(opened *Export, openErr error) { export, err = opened, openErr })
	return export, err
}

func newTestEngine() *testEngine {
	sizes := map[uint32]uint64{1: 4096}
	record := &wire.GroupRecord{
		Tenant: "shop", Owner: &wire.Member{Node: "east-1"},
		Volumes: []*wire.VolumeRecord{{Id: 1, Name: "orders", Generation: 2, SizeBytes: 8192}},
		Snapshots: []*wire.SnapshotRecord{
			{Id: 1, Name: "nightly", Sequence: 5, SizeBytesByVolume: sizes},
			{Id: 2, Name: "deleted", Sequence: 6, SizeBytesByVolume: sizes, IsDeleting: true},
			{Id: 3, Name: "unconfirmed", SizeBytesByVolume: sizes},
		},
	}
	return &testEngine{group: replication.GroupView{
		Record: record, Catalog: record.CreateCatalog(), CanServe: true,
		SnapshotIDs: []uint64{1, 2}, DrillRecords: map[uint64]*wire.GroupRecord{9: record},
	}}
}

const testDrillName = "orders+" + wire.DrillPrefix + "9"

func TestNameSelectsTarget(t *testing.T) {
	for name, expected := range map[string]struct {
		snapshotID, drillID, sizeBytes uint64
		isReadOnly                     bool
		err                            error
	}{
		"orders@2":           {sizeBytes: 8192},
		"orders+nightly":     {snapshotID: 1, sizeBytes: 4096, isReadOnly: true},
		testDrillName:        {drillID: 9, sizeBytes: 8192, isReadOnly: true},
		"orders":             {err: nbd.ErrExportRefused},
		"orders@1":           {err: nbd.ErrExportRefused},
		"orders+deleted":     {err: nbd.ErrUnknownExport},
		"orders+unconfirmed": {err: nbd.ErrUnknownExport},
		"orders+":            {err: nbd.ErrUnknownExport},
		"":                   {err: nbd.ErrUnknownExport},
	} {
		engine := newTestEngine()
		export, err := engine.openExport(name, Client{})
		switch {
		case !errors.Is(err, expected.err):
			t.Errorf("%q: error is %v, expected %v", name, err, expected.err)
		case err != nil:
		case engine.target.SnapshotID != expected.snapshotID, engine.target.DrillID != expected.drillID,
			export.info.Volume != "orders",
			export.info.SizeBytes != expected.sizeBytes, export.info.IsReadOnly != expected.isReadOnly:
			t.Errorf("%q: target=%+v info=%+v, expected %+v", name, engine.target, export.info, expected)
		}
	}
}

func TestTenantReachesOnlyItsOwnExports(t *testing.T) {
	for tenant, expected := range map[string][]string{"shop": {"orders+nightly", "orders@2"}, "bank": nil, "": nil} {
		engine, client := newTestEngine(), Client{IsRestricted: true, Tenant: tenant}
		if actual := (Directory{Engine: engine}).ListExports(client); !slices.Equal(actual, expected) {
			t.Errorf("tenant %q: exports are %v, expected %v", tenant, actual, expected)
		}
		var expectedError error
		if expected == nil {
			expectedError = nbd.ErrUnknownExport
		}
		for _, name := range []string{"orders@2", "orders+nightly", testDrillName} {
			if _, err := engine.openExport(name, client); !errors.Is(err, expectedError) {
				t.Errorf("tenant %q, export %q: error is %v, expected %v", tenant, name, err, expectedError)
			}
		}
	}
}

func TestOnlyADrillOpensDuringARecovery(t *testing.T) {
	engine := newTestEngine()
	engine.group.CanServe, engine.group.IsRecovering = false, true
	for name, expected := range map[string]error{
		"orders@2": nbd.ErrUnavailable, "orders+nightly": nbd.ErrUnavailable, testDrillName: nil,
	} {
		_, err := engine.openExport(name, Client{})
		if !errors.Is(err, expected) || engine.hasTimedOut != (expected != nil) {
			t.Errorf("%q: error is %v with hasTimedOut=%t, expected %v", name, err, engine.hasTimedOut, expected)
		}
	}
}
