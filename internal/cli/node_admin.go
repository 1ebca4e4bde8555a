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
				node.GetName(), node.GetRegion(), formatNodeState(node), formatOptionalBytes(node.LiveBytes), humanize.IBytes(node.GetCapacityBytes()),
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
	command := &cobra.Command{
		Use: "add NAME | --failure-domain DOMAIN", Short: "Add nodes of the configuration file to the running cluster",
		Long: "Records the region, addresses and failure domain that the configuration file gives for NAME in the quorum.\n" +
			"The node receives volumes once its process is running.",
	}
	selection := app.addNodeSelection(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		cluster, err := app.loadConfig()
		if err != nil {
			return err
		}
		var configured []*epochvolv1.Node
		for _, node := range cluster.Nodes {
			configured = append(configured,
				&epochvolv1.Node{Name: node.Name, Region: node.Region, FailureDomain: cluster.GetFailureDomain(node)})
		}
		names, err := selection.selectNames(arguments, configured)
		if err != nil {
			return err
		}
		for _, name := range names {
			node, err := cluster.FindNode(name)
			if err != nil {
				return fmt.Errorf("%w; add it to `nodes` in the configuration file first", err)
			}
			_, err = admin.AddNode(ctx, &epochvolv1.AddNodeRequest{
				Name: node.Name, Region: node.Region, FailureDomain: cluster.GetFailureDomain(node),
				ControlAddress: node.ControlAddress, PeerAddress: node.PeerAddress, NbdAddress: node.NBDAddress,
			})
			if err != nil {
				return fmt.Errorf("add node %s: %w", node.Name, err)
			}
			app.printLine("Added node %s in %s", node.Name, node.Region)
		}
		return nil
	})
	return command
}

func newNodeDrainCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "drain NAME | --failure-domain DOMAIN", Short: "Move every role off a node or a failure domain, without loss",
	}
	selection := app.addNodeSelection(command)
	isCancelled := command.Flags().Bool("cancel", false, "stop draining, and let the node receive roles again")
	isForced := command.Flags().Bool("force", false, "abandon copies that a promoted standby has not matched, although they may be the only correct ones")
	command.MarkFlagsMutuallyExclusive("cancel", "force")
	wait := addWaitFlags(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		names, err := selection.selectClusterNames(ctx, admin, arguments)
		if err != nil {
			return err
		}
		request := &epochvolv1.DrainNodeRequest{Names: names, IsCancelled: *isCancelled, Force: *isForced}
		if _, err := admin.DrainNode(ctx, request); err != nil {
			return fmt.Errorf("drain node %s: %w", summarizeNames(names, len(names)), err)
		}
		if *isCancelled {
			app.printLine("%s is no longer draining", selection.formatSubject(names))
			return nil
		}
		if wait.isDisabled {
			return nil
		}
		err = app.waitWithProgress(ctx, wait.timeout, "wait until drained", func(ctx context.Context, reportProgress client.ProgressFunc) error {
			return admin.WaitUntilNodesDrained(ctx, names, reportProgress)
		})
		if err == nil {
			app.printLine("%s is drained", selection.formatSubject(names))
		}
		return err
	})
	return command
}

func newNodeRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "remove NAME | --failure-domain DOMAIN", Short: "Delete drained nodes from the cluster"}
	selection := app.addNodeSelection(command)
	isPreconfirmed := addYesFlag(command)
	abandonsLostWrites := command.Flags().Bool("abandon-lost-writes", false, "remove the node although it has the only copy of a report's lost writes or of a corrupt block")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		names, err := selection.selectClusterNames(ctx, admin, arguments)
		if err != nil {
			return err
		}
		if _, err := admin.GetNode(ctx, names[0]); err != nil {
			return fmt.Errorf("remove node: %w", err)
		}
		question := "Remove node " + summarizeNames(names, len(names)) + " from the cluster?"
		if err := app.requestConfirmation(ctx, *isPreconfirmed, question); err != nil {
			return err
		}
		for _, name := range names {
			request := &epochvolv1.RemoveNodeRequest{Name: name, AbandonLostWrites: *abandonsLostWrites}
			// The node existed, so not_found means that an earlier attempt of this call has removed it.
			if _, err := admin.RemoveNode(ctx, request); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
				return fmt.Errorf("remove node %s: %w", name, err)
			}
			app.printLine("Removed node %s", name)
		}
		return nil
	})
	return command
}
