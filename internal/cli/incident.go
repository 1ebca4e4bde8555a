package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newIncidentCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "incident", Short: "Show the recovery times and losses of region and node failures"}
	request := &epochvolv1.ListIncidentsRequest{}
	command.PersistentFlags().Var(nameFlag{"tenant", &request.Tenant}, "tenant", "count only this tenant's volumes")
	command.AddCommand(newIncidentListCommand(app, request), newIncidentShowCommand(app, request))
	return command
}

func newIncidentListCommand(app *application, request *epochvolv1.ListIncidentsRequest) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List incidents, oldest first", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		response, err := admin.ListIncidents(ctx, request)
		if err != nil {
			return fmt.Errorf("list incidents: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(response.GetIncidents()))
		}
		header := []string{"ID", "BEGAN", "REASON", "FAILED", "MOVED", "WAITING", "LAST WRITABLE", "RETURNED"}
		return app.printTable(header, formatRows(response.GetIncidents(), func(i *epochvolv1.Incident) []string {
			return []string{
				formatInteger(i.GetId()), formatTimestamp(i.GetStartTime()), i.GetReason(), formatFailedPart(i),
				formatInteger(i.GetMovedVolumeCount()), formatInteger(i.GetWaitingVolumeCount()),
				formatWritableTime(i.LastWritableSeconds), formatTimestamp(i.GetEndTime()),
			}
		}))
	})
	return command
}

func newIncidentShowCommand(app *application, request *epochvolv1.ListIncidentsRequest) *cobra.Command {
	command := &cobra.Command{Use: "show [ID]", Short: "Show one incident, by default the latest", Args: requireArgumentRange(0, 1)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) (err error) {
		if len(arguments) > 0 {
			if request.Id, err = strconv.ParseUint(arguments[0], 10, 64); err != nil || request.Id == 0 {
				return fmt.Errorf("incident ID %q is invalid: expected a number from `epochvol incident list`", arguments[0])
			}
		}
		response, err := admin.ListIncidents(ctx, request)
		switch {
		case err != nil:
			return fmt.Errorf("show incident: %w", err)
		case len(response.GetIncidents()) == 0:
			return errors.New("no incident is recorded")
		}
		incident := slices.MaxFunc(response.GetIncidents(), func(a, b *epochvolv1.Incident) int {
			return cmp.Or(getLastChangeTime(a).Compare(getLastChangeTime(b)), cmp.Compare(a.GetId(), b.GetId()))
		})
		if *isJSON {
			return app.printJSON(convertMessage(incident))
		}
		return app.printIncident(incident)
	})
	return command
}

func formatFailedPart(incident *epochvolv1.Incident) string {
	if nodeCount := len(incident.GetNodes()); nodeCount > 0 {
		return fmt.Sprintf("%s (%d nodes)", incident.GetFailureDomain(), nodeCount)
	}
	return cmp.Or(incident.GetNode(), incident.GetRegion())
}

func getLastChangeTime(incident *epochvolv1.Incident) time.Time {
	return cmp.Or(incident.GetEndTime(), incident.GetDetectedTime()).AsTime()
}

func formatWritableTime(seconds *float64) string {
	if seconds == nil {
		return ""
	}
	return "after " + formatOptionalSeconds(seconds)
}

func (a *application) printIncident(i *epochvolv1.Incident) error {
	err := a.printFields([][2]string{
		{"Incident", formatInteger(i.GetId())},
		{"Reason", i.GetReason()},
		{"Region", i.GetRegion()},
		{"Failure domain", i.GetFailureDomain()},
		{"Node", cmp.Or(strings.Join(i.GetNodes(), ", "), i.GetNode())},
		{"Began", formatTimestamp(i.GetStartTime())},
		{"Detected", formatTimestamp(i.GetDetectedTime())},
		{"Returned", cmp.Or(formatTimestamp(i.GetEndTime()), "not yet")},
		{"Volumes", fmt.Sprintf("%d moved, %d of them writable, %d resumed, %d waiting",
			i.GetMovedVolumeCount(), i.GetWritableVolumeCount(), i.GetResumedVolumeCount(), i.GetWaitingVolumeCount())},
		{"First writable", formatWritableTime(i.FirstWritableSeconds)},
		{"Median writable", formatWritableTime(i.MedianWritableSeconds)},
		{"Last writable", formatWritableTime(i.LastWritableSeconds)},
	})
	if err != nil || len(i.GetLosses()) == 0 {
		return err
	}
	a.printLine("")
	header := []string{"TENANT", "VOLUMES", "LOST WRITES", "LOST BYTES", "SURVIVED BEFORE", "ACKNOWLEDGED UNTIL"}
	return a.printTable(header, formatRows(i.GetLosses(), func(loss *epochvolv1.TenantLoss) []string {
		writeCount, byteCount := fmt.Sprintf("%s, at least %d", unknownCell, loss.GetMinLostWriteCount()), unknownCell
		if loss.LostWriteCount != nil {
			writeCount, byteCount = formatInteger(loss.GetLostWriteCount()), humanize.IBytes(loss.GetLostBytes())
		}
		return []string{
			loss.GetTenant(), formatInteger(loss.GetVolumeCount()), writeCount, byteCount,
			formatTimestamp(loss.GetSurvivedBeforeTime()), formatTimestamp(loss.GetAcknowledgedUntilTime()),
		}
	}))
}
