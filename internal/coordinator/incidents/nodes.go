package incidents

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochvol/epochvol/internal/wire"
)

// Nodes of one failure domain share an incident if their failures began at most maxStartDifference
// apart.
const maxStartDifference = 30 * time.Second

func (i *Incident) searchNode(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(i.Nodes, name, func(n *wire.IncidentNode, name string) int {
		return strings.Compare(n.Name, name)
	})
}

// ensureNode returns the entry of Nodes called name, which it adds if necessary.
func (i *Incident) ensureNode(name string) *wire.IncidentNode {
	index, exists := i.searchNode(name)
	if !exists {
		i.Nodes = slices.Insert(i.Nodes, index, &wire.IncidentNode{Name: name})
	}
	return i.Nodes[index]
}

func (i *Incident) hasNode(name string) bool {
	_, exists := i.searchNode(name)
	return exists || name == i.Node
}

// addNode makes the node called name part of the incident, unless that is the loss of a region.
func (i *Incident) addNode(name string) {
	if i.Node != "" && name != "" && !i.hasNode(name) {
		i.ensureNode(i.Node)
		i.ensureNode(name)
		i.markHeaderChanged()
	}
}

// ListAbsentNodes returns the nodes of the incident that have not returned. It is empty for a region.
func (i *Incident) ListAbsentNodes() (names []string) {
	if len(i.Nodes) == 0 && i.Node != "" {
		return []string{i.Node}
	}
	for _, n := range i.Nodes {
		if n.EndUnixNanoseconds == 0 {
			names = append(names, n.Name)
		}
	}
	return names
}

// EndNodeFailure records that one of ListAbsentNodes has returned. The last one ends the incident.
func (i *Incident) EndNodeFailure(name string, unixNanoseconds int64) {
	if len(i.ListAbsentNodes()) == 1 {
		i.EndIncident(unixNanoseconds)
	}
	if len(i.Nodes) > 0 {
		i.ensureNode(name).EndUnixNanoseconds = unixNanoseconds
		i.markHeaderChanged()
	}
}

// coversFailure reports whether the failure that header describes belongs to the incident.
func (i *Incident) coversFailure(header *wire.IncidentHeader) bool {
	endTime := i.EndUnixNanoseconds
	if index, exists := i.searchNode(header.Node); exists {
		endTime = cmp.Or(i.Nodes[index].EndUnixNanoseconds, endTime)
	}
	if i.Region != header.Region || endTime != 0 && endTime < header.DetectedUnixNanoseconds {
		return false
	}
	isSameDomain := i.FailureDomain != "" && i.FailureDomain == header.FailureDomain
	isConcurrent := time.Duration(i.StartUnixNanoseconds-header.StartUnixNanoseconds).Abs() <= maxStartDifference
	return i.hasNode(header.Node) || isSameDomain && isConcurrent && i.Reason == header.Reason
}
