package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// nodeSelection is the target of a command: one node's name, or a failure domain.
type nodeSelection struct{ failureDomain, region string }

func (a *application) addNodeSelection(command *cobra.Command) *nodeSelection {
	s := &nodeSelection{}
	command.Flags().StringVar(&s.failureDomain, "failure-domain", "",
		"select every node of this `domain`, which by default is a host")
	a.addRegionFlag(command, &s.region, "region", "the region of --failure-domain, if several have that domain")
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Args = func(command *cobra.Command, names []string) error {
		switch {
		case s.failureDomain == "" && s.region != "":
			return errors.New("--region requires --failure-domain")
		case s.failureDomain == "":
			return requireNames("node", 1, 1)(command, names)
		case len(names) > 0:
			return errors.New("expected either NAME or --failure-domain, not both")
		}
		return nil
	}
	return s
}

// selectNames returns arguments, or the names of those nodes that are in the failure domain.
func (s *nodeSelection) selectNames(arguments []string, nodes []*epochvolv1.Node) (names []string, err error) {
	if s.failureDomain == "" {
		return arguments, nil
	}
	var regions []string
	for _, node := range nodes {
		if strings.EqualFold(node.GetFailureDomain(), s.failureDomain) && (s.region == "" || s.region == node.GetRegion()) {
			names, regions = append(names, node.GetName()), append(regions, node.GetRegion())
		}
	}
	slices.Sort(regions)
	switch regions = slices.Compact(regions); len(regions) {
	case 0:
		return nil, fmt.Errorf("no node matches --failure-domain %q; see `epochvol node list`", s.failureDomain)
	case 1:
		return names, nil
	}
	return nil, fmt.Errorf("failure domain %s exists in regions %s: select one with --region",
		s.failureDomain, strings.Join(regions, ", "))
}

// selectClusterNames is selectNames for the nodes of the running cluster.
func (s *nodeSelection) selectClusterNames(
	ctx context.Context, admin *client.Client, arguments []string,
) ([]string, error) {
	if s.failureDomain == "" {
		return arguments, nil
	}
	status, err := admin.GetStatus(ctx, &epochvolv1.GetStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("list nodes: %w", err)
	}
	return s.selectNames(arguments, status.GetNodes())
}

// formatSubject names the selection at the start of a sentence.
func (s *nodeSelection) formatSubject(names []string) string {
	if s.failureDomain == "" {
		return "Node " + names[0]
	}
	return fmt.Sprintf("Failure domain %s (%s)", s.failureDomain, formatQuantity(len(names), "node"))
}
