package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"golang.org/x/term"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// listSeparations describes each host in whose region a volume is served now. isLeaving reports whether
// the move takes a volume out of its region.
func listSeparations(volumes []*epochvolv1.Volume, isLeaving func(*epochvolv1.Volume) bool) (separations []string) {
	for _, volume := range volumes {
		for _, attachment := range volume.GetAttachments() {
			if attachment.GetRegion() == volume.GetRegion() && isLeaving(volume) {
				separations = append(separations,
					fmt.Sprintf("%s from host %s in %s", volume.GetName(), attachment.GetHost(), attachment.GetRegion()))
			}
		}
	}
	return separations
}

// isLeavingRegion takes the request of a failback or an evacuation.
func isLeavingRegion(volume *epochvolv1.Volume, request *epochvolv1.MoveVolumesRequest) bool {
	if request.EvacuateRegion != "" {
		return volume.GetRegion() == request.EvacuateRegion
	}
	isSelected := request.TenantFailback == nil || request.TenantFailback.Tenant == volume.GetTenant()
	home := cmp.Or(request.FailbackRegion, request.TenantFailback.GetRegion())
	return isSelected && volume.GetHomeRegion() == home && volume.GetRegion() != home
}

// confirmSwitchover covers the whole group of moved.
func (a *application) confirmSwitchover(
	ctx context.Context, admin *client.Client, isPreconfirmed bool, moved *epochvolv1.Volume, targetRegion string,
) error {
	volumes := []*epochvolv1.Volume{moved}
	if moved.GetGroup() != "" {
		listing, err := admin.ListVolumes(ctx, &epochvolv1.ListVolumesRequest{})
		if err != nil {
			return fmt.Errorf("list the volumes of group %s: %w", moved.GetGroup(), err)
		}
		volumes = listing.GetVolumes()
	}
	return a.confirmSeparations(ctx, isPreconfirmed, listSeparations(volumes, func(volume *epochvolv1.Volume) bool {
		return volume.GetGroup() == moved.GetGroup() && volume.GetRegion() != targetRegion
	}))
}

// confirmSeparations warns, and at a terminal also asks. A script continues.
func (a *application) confirmSeparations(ctx context.Context, isPreconfirmed bool, separations []string) error {
	if len(separations) == 0 {
		return nil
	}
	a.printWarnings([]string{"the move separates " + summarizeNames(separations, len(separations)) +
		": each request will take a round trip between the regions"})
	input, isFile := a.stdin.(*os.File)
	return a.requestConfirmation(ctx, isPreconfirmed || !isFile || !term.IsTerminal(int(input.Fd())), "Move anyway?")
}
