package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// parseCloneSource parses the value of --from, for the clones called names.
func parseCloneSource(value string, names []string) (*epochvolv1.Clone, error) {
	source, snapshot, hasSnapshot := strings.Cut(value, "+")
	if source == "" || hasSnapshot && snapshot == "" {
		return nil, fmt.Errorf("invalid --from %q: expected SOURCE or SOURCE+SNAPSHOT", value)
	}
	if len(names) > client.MaxNamesPerRequest {
		return nil, fmt.Errorf(
			"invalid --count %d: expected at most %d with --from",
			len(names),
			client.MaxNamesPerRequest,
		)
	}
	return &epochvolv1.Clone{Names: names, Source: source, Snapshot: snapshot}, nil
}

// createClones sends request, and returns the volumes of its clones.
func (a *application) createClones(
	ctx context.Context,
	admin *client.Client,
	request *epochvolv1.CreateVolumesRequest,
) ([]string, error) {
	response, err := admin.CreateVolumes(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("clone %s: %w", request.Clone.Source, err)
	}
	a.printWarnings(response.GetWarnings())
	if len(response.GetClonedVolumeNames()) < len(request.Clone.Names) {
		return nil, errCloneAbandoned
	}
	return response.GetClonedVolumeNames(), nil
}

var errCloneAbandoned = errors.New(
	"a clone was deleted before it was served, by a command or because a node failed: create it again",
)

// createCloneWaiter returns a function that waits until each clone is served in its home region.
func createCloneWaiter(
	admin *client.Client,
) func(context.Context, []string, client.ProgressFunc) ([]*epochvolv1.Volume, error) {
	return func(ctx context.Context, names []string, reportProgress client.ProgressFunc) ([]*epochvolv1.Volume, error) {
		volumes, err := admin.WaitUntilMoved(ctx, names, reportProgress)
		if err != nil {
			return nil, err
		}
		for index, name := range names {
			if index >= len(volumes) || volumes[index].GetName() != name {
				return nil, fmt.Errorf("volume %s: %w", name, errCloneAbandoned)
			}
		}
		isAway := func(volume *epochvolv1.Volume) bool { return volume.GetRegion() != volume.GetHomeRegion() }
		if index := slices.IndexFunc(volumes, isAway); index >= 0 {
			volume := volumes[index]
			return nil, fmt.Errorf("volume %s exists, and a failure has left it in region %s instead of %s",
				volume.GetName(), volume.GetRegion(), volume.GetHomeRegion())
		}
		return volumes, nil
	}
}
