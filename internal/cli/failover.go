package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

const failoverStateComplete = "complete"

func newFailoverCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "failover", Short: "Read failover reports and export lost writes"}
	command.AddCommand(newFailoverListCommand(app), newFailoverShowCommand(app), newFailoverExportCommand(app))
	return command
}

func newFailoverListCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "list [NAME]", Short: "List the failover reports of one volume or of all",
		Args: requireNames("volume", 0, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		request := &epochvolv1.ListFailoversRequest{}
		if len(arguments) > 0 {
			request.Name = arguments[0]
		}
		response, err := admin.ListFailovers(ctx, request)
		if err != nil {
			return fmt.Errorf("list failovers: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(response.GetFailovers()))
		}
		return app.printTable(
			[]string{"VOLUME", "OLD EPOCH", "NEW EPOCH", "FROM", "TO", "REASON", "LAST SURVIVING", "STATE", "LOST WRITES", "DETECTED"},
			formatRows(response.GetFailovers(), func(report *epochvolv1.Failover) []string {
				return []string{
					report.GetVolume(), formatInteger(report.GetOldEpoch()), formatInteger(report.GetNewEpoch()), report.GetOldRegion(), report.GetNewRegion(),
					report.GetReason(), formatInteger(report.GetLastSurvivingSequence()), report.GetState(), formatLostWriteCount(report), formatTimestamp(report.GetDetectedTime()),
				}
			}))
	})
	return command
}

func formatLostWriteCount(report *epochvolv1.Failover) string {
	switch {
	case !report.GetIsLossPossible() && !report.GetIsStandbyUncompared(), report.LostWriteCount != nil:
		return formatInteger(report.GetLostWriteCount())
	case report.MinLostWriteCount != nil:
		return "at least " + formatInteger(report.GetMinLostWriteCount())
	}
	return unknownCell
}

func addEpochFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("epoch", 0, "select the report whose new epoch is `N` (default: the latest)")
}

// findFailover returns the report of the volume name whose new epoch is newEpoch, or the latest if newEpoch is 0.
func findFailover(ctx context.Context, admin *client.Client, name string, newEpoch uint64) (*epochvolv1.Failover, error) {
	response, err := admin.ListFailovers(ctx, &epochvolv1.ListFailoversRequest{Name: name})
	if err != nil {
		return nil, fmt.Errorf("list failovers of volume %s: %w", name, err)
	}
	var epochs []string
	for _, report := range slices.Backward(response.GetFailovers()) {
		if newEpoch == 0 || report.GetNewEpoch() == newEpoch {
			return report, nil
		}
		epochs = append(epochs, formatInteger(report.GetNewEpoch()))
	}
	if len(epochs) == 0 {
		return nil, fmt.Errorf("volume %s has no failover report; one is written when a failover commits, and `epochvol volume show %[1]s` prints the present state", name)
	}
	return nil, fmt.Errorf("volume %s has no failover report with new epoch %d; its reports have the new epochs %s", name, newEpoch, summarizeNames(epochs, len(epochs)))
}

// visitLostWrites calls visitWrite for each write that report lists.
func visitLostWrites(ctx context.Context, admin *client.Client, report *epochvolv1.Failover, includeData bool, visitWrite func(*epochvolv1.LostWrite) error) error {
	if !report.GetHasSavedWrites() && report.GetLostWriteCount() == 0 && report.MinLostWriteCount == nil {
		return nil
	}
	for lostWrite, err := range admin.IterateLostWrites(ctx, report.GetVolume(), report.GetNewEpoch(), includeData) {
		if err != nil {
			return err
		}
		if err := visitWrite(lostWrite); err != nil {
			return err
		}
	}
	return nil
}

func newFailoverShowCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "show NAME", Short: "Show a volume's latest failover report, with each lost write",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	newEpoch, isJSON := addEpochFlag(command), addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		report, err := findFailover(ctx, admin, arguments[0], *newEpoch)
		if err != nil {
			return err
		}
		var lostWrites []*epochvolv1.LostWrite
		err = visitLostWrites(ctx, admin, report, false, func(lostWrite *epochvolv1.LostWrite) error {
			lostWrites = append(lostWrites, lostWrite)
			return nil
		})
		switch {
		case err != nil && *isJSON:
			return err
		case err != nil:
			return errors.Join(app.printFailover(report), err) // The summary needs no node.
		case *isJSON:
			return app.printJSON(append(convertMessage(report), jsonMember{"lost_writes", convertMessages(lostWrites)}))
		}
		if err := app.printFailover(report); err != nil || len(lostWrites) == 0 {
			return err
		}
		app.printLine("")
		return app.printTable([]string{"SEQUENCE", "EPOCH", "KIND", "OFFSET", "LENGTH", "CRC32C", "TIME", "SOURCE"},
			formatRows(lostWrites, func(lostWrite *epochvolv1.LostWrite) []string {
				checksum := fmt.Sprintf("%08x", lostWrite.GetChecksum())
				if lostWrite.GetSource() == "client" {
					checksum = unknownCell
				}
				return []string{
					formatInteger(lostWrite.GetSequence()), formatInteger(lostWrite.GetEpoch()), lostWrite.GetKind(), formatInteger(lostWrite.GetOffset()),
					formatInteger(lostWrite.GetLength()), checksum, formatTimestamp(lostWrite.GetTime()), lostWrite.GetSource(),
				}
			}))
	})
	return command
}

func (a *application) printFailover(report *epochvolv1.Failover) error {
	state := report.GetState()
	switch {
	case state == failoverStateComplete || report.GetItemizationNote() != "":
	case report.GetIsStandbyUncompared():
		state += " (the promoted copy is compared with that of " + report.GetOldNode() + " when that node returns)"
	default:
		state += " (the lost writes are itemized when " + report.GetOldNode() + " returns)"
	}
	fields := [][2]string{
		{"Volume", report.GetVolume()},
		{"Reason", report.GetReason()},
		{"From", fmt.Sprintf("%s, epoch %d", formatPlacement(report.GetOldNode(), report.GetOldRegion()), report.GetOldEpoch())},
		{"To", fmt.Sprintf("%s, epoch %d", formatPlacement(report.GetNewNode(), report.GetNewRegion()), report.GetNewEpoch())},
		{"State", state},
		{"Last surviving sequence", formatInteger(report.GetLastSurvivingSequence())},
		{"Last surviving write", formatTimestamp(report.GetLastSurvivingWriteTime())},
		{"Lost", describeLoss(report)},
	}
	fields = append(fields, describeLossBounds(report)...)
	if report.GetMayExceedLossWindow() {
		fields = append(fields, [2]string{"Loss window", "may be exceeded: a lost write can be over 5 s older than the last contact"})
	}
	fields = append(fields, [][2]string{
		{"Note", report.GetItemizationNote()},
		{"Last contact", formatTimestamp(report.GetLastContactTime())},
		{"Detected", formatTimestamp(report.GetDetectedTime())},
		{"Sealed", formatTimestamp(report.GetSealedTime())},
		{"Fetched", formatTimestamp(report.GetFetchedTime())},
	}...)
	for _, guarantee := range report.GetVoidGuarantees() {
		fields = append(fields, [2]string{"Void guarantee", guarantee})
	}
	return a.printFields(fields)
}

// describeLossBounds returns the fields with what is known without the old owner.
func describeLossBounds(report *epochvolv1.Failover) [][2]string {
	if !report.GetIsLossPossible() {
		return nil
	}
	survived, acknowledged, flushed := unknownCell, unknownCell, "may be lost"
	if bound := report.GetSurvivedBeforeTime(); bound != nil {
		survived = "every write acknowledged before " + formatTimestamp(bound)
	}
	if bound := report.GetAcknowledgedUntilTime(); bound != nil {
		// The format truncates, and an upper bound must be rounded up.
		roundedUp := timestamppb.New(bound.AsTime().Add(time.Millisecond - 1))
		acknowledged = "no write sent after " + formatTimestamp(roundedUp)
	}
	if report.GetAreFlushedWritesPreserved() || report.LostWriteCount != nil && *report.LostWriteCount == 0 {
		flushed = "none was lost"
	}
	return [][2]string{{"Survived", survived}, {"Old owner acknowledged", acknowledged}, {"Flushed writes", flushed}}
}

// describeLoss never states a count that the report does not establish.
func describeLoss(report *epochvolv1.Failover) string {
	switch {
	case !report.GetIsLossPossible() && report.GetIsStandbyUncompared():
		return "no acknowledged write, if the promoted copy is correct"
	case !report.GetIsLossPossible():
		return "no acknowledged write"
	case report.GetLostWriteCount() > 0:
		return fmt.Sprintf("%s (%s)", formatQuantity(report.GetLostWriteCount(), "write"), humanize.IBytes(report.GetLostBytes()))
	case report.LostWriteCount != nil:
		return "no write"
	}
	text := fmt.Sprintf("any write after sequence %d; the count is %s", report.GetLastSurvivingSequence(), formatLostWriteCount(report))
	if report.GetLastKnownSequence() > report.GetLastSurvivingSequence() {
		text += fmt.Sprintf("; sequences up to %d are known to have existed", report.GetLastKnownSequence())
	}
	if clientCount := report.GetReportingClientCount(); clientCount > 0 {
		text += "; with the list of " + formatQuantity(clientCount, "client")
	}
	return text
}
