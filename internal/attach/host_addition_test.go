package attach

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

// createIdleHost returns a host without a control socket, and the request for a socket of the volume db.
func createIdleHost(t *testing.T) (*Host, hostFixture, AddRequest) {
	f := createHostFixture(t, false)
	host := &Host{
		opener: createOpener(t, f.owner.controller), directory: f.directory,
		entries: map[string]*entry{}, reservedNames: map[string]struct{}{},
	}
	var err error
	host.positionDirectory, err = openPositionDirectory(f.directory)
	nbdtest.RequireSuccess(t, err)
	t.Cleanup(func() {
		for _, e := range host.entries {
			e.cancel(nil)
			<-e.done
		}
		nbdtest.RequireSuccess(t, os.RemoveAll(host.positionDirectory))
	})
	return host, f, AddRequest{Target: f.loadState()[0].Target}
}

func TestAddedAttachmentServesAfterPositionDirectoryWasDeleted(t *testing.T) {
	host, f, request := createIdleHost(t)
	nbdtest.RequireSuccess(t, os.RemoveAll(host.positionDirectory))
	_, err := host.addAttachment(t.Context(), request)
	nbdtest.RequireSuccess(t, err)
	requireWrite(t, dialWriter(t, f.uri))
}

func TestAdditionWithoutPositionFailsBeforeItAttaches(t *testing.T) {
	host, f, request := createIdleHost(t)
	nbdtest.RequireSuccess(t, os.Mkdir(filepath.Join(host.positionDirectory, "db"), 0o700))
	if status, err := host.addAttachment(t.Context(), request); err == nil || f.owner.controller.GetCallCount() > 0 {
		t.Errorf("status=%+v err=%v, expected an error before any call of a controller", status, err)
	}
}

func TestSnapshotOfLaterVolumeIsRefused(t *testing.T) {
	host, _, request := createIdleHost(t)
	request.Name, request.VolumeID = "db+nightly", "0"
	if _, err := host.addAttachment(t.Context(), request); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatalf("the addition returned %v, expected not_found", err)
	}
	request.VolumeID = "1"
	_, err := host.addAttachment(t.Context(), request)
	nbdtest.RequireSuccess(t, err)
}

func TestReleaseIsRepeatedUntilControllerAnswers(t *testing.T) {
	for name, endAttachment := range map[string]func(*testing.T, *Host, *entry){
		"removal": func(t *testing.T, host *Host, _ *entry) {
			if _, err := host.removeAttachment(t.Context(), RemoveRequest{Name: "db", IsForced: true}); err == nil {
				t.Error("the removal succeeded without a controller")
			}
		},
		"failure": func(_ *testing.T, host *Host, e *entry) {
			e.cancel(nil)
			<-e.done
			e.recordFailure(client.ErrOutcomeUnknown)
			host.resumeRelease(e)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host, f, request := createIdleHost(t)
			_, err := host.addAttachment(t.Context(), request)
			nbdtest.RequireSuccess(t, err)
			f.owner.controller.SetDown(true)
			added, _ := host.findEntry("db")
			endAttachment(t, host, added)
			if records := f.loadState(); len(records) != 1 || !records[0].IsReleasePending || records[0].Failure == "" {
				t.Fatalf("the records are %+v, expected a failed one with a pending release", records)
			}
			f.owner.controller.SetDown(false)
			nbdtest.WaitUntil(t, "the volume is released", func() bool { return !f.loadState()[0].IsReleasePending })
			_, err = host.removeAttachment(t.Context(), RemoveRequest{Name: "db"})
			nbdtest.RequireSuccess(t, err)
		})
	}
}

func TestDeviceNameThatIsAPartitionsLinkIsRefused(t *testing.T) {
	for names, isRefused := range map[[2]string]bool{
		{"db", "db-part1"}: true, {"db+nightly", "db+nightly-part12"}: true,
		{"db", "db-part0"}: false, {"db", "db-part"}: false, {"db-part1", "db-part2"}: false, {"d", "db-part1"}: false,
	} {
		for index, name := range names {
			failed := record{Target: Target{Name: names[1-index], IsDevice: true}, Failure: "fenced"}
			host := &Host{entries: map[string]*entry{failed.Name: {record: failed}}}
			if err := host.checkLinkName(name); (err != nil && strings.Contains(err.Error(), "partition")) != isRefused {
				t.Errorf("%s beside %s has err=%v, expected isRefused=%t", name, failed.Name, err, isRefused)
			}
		}
	}
}
