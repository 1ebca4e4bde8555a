package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/quorum"
	"github.com/epochvol/epochvol/internal/security"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

// quorumMemberRow is one element of the output of `quorum status --json`.
type quorumMemberRow struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// State is leader, voter, learner, waiting, unreachable or unconfigured.
	State string `json:"state"`
	// The next four are nil unless the controller's member runs. An unconfigured member has only its ID.
	MemberID      *string `json:"member_id"`
	Term          *uint64 `json:"term"`
	AppliedIndex  *uint64 `json:"applied_index"`
	DatabaseBytes *uint64 `json:"database_bytes"`
	Detail        string  `json:"detail"`
}

func newQuorumCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "quorum", Short: "Inspect and repair the controllers' quorum"}
	command.AddCommand(newQuorumStatusCommand(app), newQuorumReplaceCommand(app), newQuorumRemoveCommand(app),
		newQuorumRebuildCommand(app))
	return command
}

func (a *application) openQuorumOperator() (*config.Cluster, quorum.Operator, error) {
	cluster, err := a.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	clusterNetwork, err := network.NewNetwork(cluster, security.Identity{Role: security.RoleAdministrator}, "")
	if err != nil {
		return nil, nil, err
	}
	operator := quorum.Operator{}
	for _, controller := range cluster.Controllers {
		httpClient := clusterNetwork.NewHTTPClient(security.GetControllerIdentity(controller.Name), "")
		operator[controller.Name] = wireconnect.NewQuorumServiceClient(httpClient, clusterNetwork.GetURL(controller.APIAddress))
	}
	return cluster, operator, nil
}

func newQuorumStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each controller's quorum member; fail if there is no leader",
		Args:  requireArguments(0),
	}
	isJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, operator, err := app.openQuorumOperator()
		if err != nil {
			return err
		}
		states, failures := operator.FetchStates(command.Context())
		var rows []quorumMemberRow
		for _, controller := range cluster.Controllers {
			rows = append(rows, newQuorumMemberRow(controller, states[controller.Name], failures[controller.Name]))
		}
		answers := slices.Collect(maps.Values(states))
		leader := quorum.FindLeader(answers)
		follower, omittedLeaderName := findOmittedLeader(cluster, answers)
		rows = append(rows, listUnconfiguredMembers(cluster, cmp.Or(leader, follower))...)
		if *isJSON {
			err = app.printJSON(rows)
		} else {
			err = app.printQuorumMembers(rows)
		}
		switch {
		case err != nil || leader != nil:
			return err
		case follower != nil:
			return fmt.Errorf("controller %s follows the leader %s, which the configuration omits", follower.Name, omittedLeaderName)
		}
		return quorum.ExplainMissingLeader(answers...)
	}
	return command
}

// findOmittedLeader returns a voter whose leader cluster does not list, or nil, and that leader's name.
func findOmittedLeader(cluster *config.Cluster, states []*wire.MemberState) (follower *wire.MemberState, leaderName string) {
	for _, state := range states {
		for _, member := range state.Raft.GetMembers() {
			if _, err := cluster.FindController(member.Name); err != nil && member.Id == state.Raft.LeaderId && quorum.IsVoter(state) {
				return state, member.Name
			}
		}
	}
	return nil, ""
}

// listUnconfiguredMembers returns the members of leader, which may be nil, that cluster does not list.
func listUnconfiguredMembers(cluster *config.Cluster, leader *wire.MemberState) (rows []quorumMemberRow) {
	for _, member := range leader.GetRaft().GetMembers() {
		if _, err := cluster.FindController(member.Name); err != nil {
			rows = append(rows, quorumMemberRow{
				Name: member.Name, State: "unconfigured", MemberID: new(strconv.FormatUint(member.Id, 16)),
				Detail: "still a member; restart the controllers whose configuration lists it",
			})
		}
	}
	return rows
}

func newQuorumMemberRow(controller config.Controller, state *wire.MemberState, failure error) quorumMemberRow {
	row := quorumMemberRow{Name: controller.Name, Region: controller.Region}
	switch {
	case failure != nil:
		row.State, row.Detail = "unreachable", failure.Error()
		return row
	case state.Raft == nil:
		row.State, row.Detail = "waiting", state.WaitingReason
		return row
	case quorum.IsLeader(state):
		row.State = "leader"
	case !state.Raft.IsCaughtUp:
		// A new learner lists itself as a voter until it has applied the entry that added it.
		row.State, row.Detail = "waiting", "catching up"
	case quorum.IsVoter(state):
		row.State = "voter"
	default:
		row.State = "learner"
	}
	if state.IsCutOff {
		row.Detail = "cut off from the other controllers"
	} else if state.Raft.LeaderId == 0 {
		row.Detail = "knows no leader"
	}
	row.MemberID = new(strconv.FormatUint(state.Raft.MemberId, 16))
	row.Term, row.AppliedIndex, row.DatabaseBytes = &state.Raft.Term, &state.Raft.AppliedIndex, &state.Raft.DatabaseBytes
	return row
}

func (a *application) printQuorumMembers(rows []quorumMemberRow) error {
	var cells [][]string
	for _, row := range rows {
		var memberID, term, appliedIndex, databaseSize string
		if row.MemberID != nil {
			memberID = *row.MemberID
		}
		if row.Term != nil {
			term, appliedIndex = strconv.FormatUint(*row.Term, 10), strconv.FormatUint(*row.AppliedIndex, 10)
			databaseSize = config.ByteSize(*row.DatabaseBytes).String()
		}
		cells = append(cells, []string{row.Name, row.Region, row.State, memberID, term, appliedIndex, databaseSize, row.Detail})
	}
	return a.printTable([]string{"NAME", "REGION", "STATE", "MEMBER ID", "TERM", "APPLIED INDEX", "DATABASE", "DETAIL"}, cells)
}

func newQuorumRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a stopped controller's member, before another name takes its place",
		Long: "Removes the member of controller NAME, which must be stopped. It needs a healthy majority of\n" +
			"the other controllers. The configuration may then list another controller instead. Until that\n" +
			"one has joined, or NAME has started again, the quorum has one voter less.",
		Args: requireArguments(1),
	}
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait for the removal")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, operator, err := app.openQuorumOperator()
		if err != nil {
			return err
		}
		name := arguments[0]
		if _, err := cluster.FindController(name); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if err := operator.RemoveMember(ctx, name); err != nil {
			return err
		}
		app.printLine("%s was removed. Replace it in cluster.yaml, restart the other controllers, "+
			"and start its successor", name)
		return nil
	}
	return command
}

func newQuorumReplaceCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "replace NAME",
		Short: "Remove a controller's member, add it as a learner, and promote it",
		Long: "Makes controller NAME discard its copy of the quorum and fetch a new one. It needs a healthy\n" +
			"majority of the other controllers. A controller that starts with an empty or an old directory\n" +
			"does this by itself; use the command if you distrust a directory for another reason.",
		Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, operator, err := app.openQuorumOperator()
			if err != nil {
				return err
			}
			name := arguments[0]
			if _, err := cluster.FindController(name); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			isPromoted, err := operator.ReplaceMember(ctx, name)
			if err != nil {
				return err
			}
			if isPromoted {
				app.printLine("%s was replaced and is a voter again", name)
			} else {
				app.printLine("%s was replaced with a learner; start it, and it becomes a voter once it has caught up", name)
			}
			return nil
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the replacement and the promotion")
	return command
}
