package cli

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/history"
)

func newCheckCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check histories from `bench --history` against the promises",
		Long: "Prints each promise with the number of cases checked and any violations, and fails if there is one.\n" +
			"Histories of several load generators, with disjoint volumes, are checked together. It needs no cluster.",
		Args: requireArgumentRange(1, math.MaxInt),
	}
	faultTexts := command.Flags().StringArray("fault-time", nil,
		"when a fault was injected, as an RFC 3339 `time` from date -Ins; repeatable; without it the loss window can stay undecided")
	isJSON := addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var faultTimes []time.Time
		for _, text := range *faultTexts {
			faultTime, err := time.Parse(time.RFC3339Nano, text)
			if err != nil {
				return fmt.Errorf("--fault-time is %q, expected an RFC 3339 time such as 2027-01-06T07:30:00.25Z", text)
			}
			faultTimes = append(faultTimes, faultTime)
		}
		result, err := history.CheckFiles(paths, faultTimes)
		if err != nil {
			return err
		}
		if *isJSON {
			err = app.printJSON(result)
		} else {
			err = result.WriteText(app.stdout)
		}
		if result.GetError() != nil {
			return errors.Join(history.ErrViolation, err)
		}
		return err
	}
	return command
}
