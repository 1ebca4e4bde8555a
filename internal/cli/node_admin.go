package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

func newNodeListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List storage nodes, their space and their roles", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		status, err := admin.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("list nodes: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(status.GetNodes()))
		}
		return app.printNodes(status.GetNodes())
	})
	return command
}

func (a *application) printNodes(nodes []*epochvolv1.Node) error {
	return a.printTable([]string{"NODE", "REGION", "STATE", "LIVE", "CAPACITY", "OWNER", "STANDBY", "WITNESS", "MIRROR", "NBD ADDRESS", "FAILURE DOMAIN", "VERSION"},
		formatRows(nodes, func(node *epochvolv1.Node) []string {
			return []string{
				node.GetName(), node.GetRegion(), formatNodeState(node), humanize.IBytes(node.GetLiveBytes()), humanize.IBytes(node.GetCapacityBytes()),
				formatInteger(node.GetOwnerCount()), formatInteger(node.GetStandbyCount()), formatInteger(node.GetWitnessCount()),
				formatInteger(node.GetMirrorCount()), node.GetNbdAddress(), node.GetFailureDomain(),
				formatVersion(node.GetVersion()),
			}
		}))
}

func formatNodeState(node *epochvolv1.Node) string {
	if node.GetHealthCause() == "" {
		return node.GetState()
	}
	return node.GetState() + "," + node.GetHealthCause()
}

func newNodeAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use: "add NAME", Short: "Add a node of the configuration file to the running cluster",
		Long: "Records the region, addresses and failure domain that the configuration file gives for NAME in the quorum.\n" +
			"The node receives volumes once its process is running.",
		Args: requireNames("node", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
			cluster, err := app.loadConfig()
			if err != nil {
				return err
			}
			node, err := cluster.FindNode(arguments[0])
			if err != nil {
				return fmt.Errorf("%w; add it to `nodes` in the configuration file first", err)
			}
			_, err = admin.AddNode(ctx, &epochvolv1.AddNodeRequest{
				Name: node.Name, Region: node.Region, ControlAddress: node.ControlAddress, PeerAddress: node.PeerAddress, NbdAddress: node.NBDAddress,
				FailureDomain: cluster.GetFailureDomain(node),
			})
			if err != nil {
				return fmt.Errorf("add node %s: %w", node.Name, err)
			}
			app.printLine("Added node %s in %s", node.Name, node.Region)
			return nil
		}),
	}
}

func newNodeDrainCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "drain NAME", Short: "Move every role off a node, without loss",
		Args: requireNames("node", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	isCancelled := command.Flags().Bool("cancel", false, "stop draining, and let the node receive roles again")
	isForced := command.Flags().Bool("force", false, "abandon copies that a promoted standby has not matched, although they may be the only correct ones")
	command.MarkFlagsMutuallyExclusive("cancel", "force")
	wait := addWaitFlags(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		name := arguments[0]
		request := &epochvolv1.DrainNodeRequest{Name: name, IsCancelled: *isCancelled, Force: *isForced}
		if _, err := admin.DrainNode(ctx, request); err != nil {
			return fmt.Errorf("drain node %s: %w", name, err)
		}
		if *isCancelled {
			app.printLine("Node %s is no longer draining", name)
			return nil
		}
		if wait.isDisabled {
			return nil
		}
		err := app.waitWithProgress(ctx, wait.timeout, "wait until drained", func(ctx context.Context, reportProgress client.ProgressFunc) error {
			return admin.WaitUntilDrained(ctx, name, reportProgress)
		})
		if err == nil {
			app.printLine("Node %s is drained", name)
		}
		return err
	})
	return command
}

func newNodeRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Delete a drained node from the cluster",
		Args: requireNames("node", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	isPreconfirmed := addYesFlag(command)
	abandonsLostWrites := command.Flags().Bool("abandon-lost-writes", false, "remove the node although it has the only copy of a report's lost writes or of a corrupt block")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		name := arguments[0]
		if _, err := admin.GetNode(ctx, name); err != nil {
			return fmt.Errorf("remove node: %w", err)
		}
		if err := app.requestConfirmation(ctx, *isPreconfirmed, "Remove node "+name+" from the cluster?"); err != nil {
			return err
		}
		request := &epochvolv1.RemoveNodeRequest{Name: name, AbandonLostWrites: *abandonsLostWrites}
		// The node existed, so not_found means that an earlier attempt of this call has removed it.
		if _, err := admin.RemoveNode(ctx, request); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return fmt.Errorf("remove node %s: %w", name, err)
		}
		app.printLine("Removed node %s", name)
		return nil
	})
	return command
}
