package cli

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestEventsOfUnknownVolumeAreListedWithWarning(t *testing.T) {
	mock := startMockAdminCluster(t)
	handleCall(mock, func(request *epochvolv1.ListEventsRequest) (*epochvolv1.ListEventsResponse, error) {
		page := &epochvolv1.ListEventsResponse{NextCursor: "end"}
		if request.GetCursor() == "" {
			page.Events = []*epochvolv1.Event{{Type: "deletion", Volume: "db"}}
		}
		return page, nil
	})
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db"})
	if _, stderr := mock.runCommand("events db", "", 0, "deletion"); stderr != "" {
		t.Errorf("stderr=%q for an existing volume, expected none", stderr)
	}
	handleCall(mock, func(*epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New(`volume "db" does not exist`))
	})
	const expected = `volume "db" does not exist`
	if _, stderr := mock.runCommand("events db", "", 0, "deletion"); !strings.Contains(stderr, expected) {
		t.Errorf("stderr=%q, expected a warning with %q", stderr, expected)
	}
}

func TestReleaseReportsWhetherItRemovedAnAttachment(t *testing.T) {
	mock := startMockAdminCluster(t)
	answerCall[epochvolv1.UpdateAttachmentsRequest](mock, &epochvolv1.UpdateAttachmentsResponse{
		Results: []*epochvolv1.AttachmentResult{{}},
	})
	mock.answerVolumeStates(
		&epochvolv1.Volume{Name: "db", Attachments: []*epochvolv1.Attachment{{Host: "first"}}}, &epochvolv1.Volume{Name: "db"})
	mock.expectSuccess("volume release db --host first", "Released db from host first")
	mock.answerVolumeStates(&epochvolv1.Volume{Name: "db"})
	mock.expectSuccess("volume release db --host first", "db has no attachment")
}

func TestBandwidthLimitAcceptsItsPrintedForm(t *testing.T) {
	command := &cobra.Command{}
	limits := addLimitFlags(command, false)
	if err := command.Flags().Set("max-bandwidth", "200MB/s"); err != nil {
		t.Fatal(err)
	}
	if limit := limits.bandwidth.getLimit(); limit != 200_000_000 {
		t.Errorf("limit=%d, expected 200000000", limit)
	}
	startMockAdminCluster(t).expectFailure("tenant create acme --quota 1TB/s", "invalid size")
}
