package rebuild

import (
	"maps"

	"github.com/epochvol/epochvol/internal/wire"
)

// deriveRegionStates restores the states that newest, which may be nil, has stored. A failed region
// of which a node answers has returned. The old owner's region of an open report is not active
// either, which covers nodes of a release that stored no states.
func (p *Plan) deriveRegionStates(newest *wire.NodeMetadata, dumps []Dump) {
	const resyncing = wire.RegionState_REGION_STATE_RESYNCING
	p.regionStates = map[string]wire.RegionState{}
	for _, g := range p.groups {
		for _, report := range g.record.Reports {
			if report.IsItemizable() {
				p.regionStates[report.OldOwner.Region] = resyncing
			}
		}
	}
	maps.Copy(p.regionStates, newest.GetInactiveRegions())
	for _, dump := range dumps {
		region := p.nodes[dump.Node.NodeName].GetRegion()
		if p.regionStates[region] == wire.RegionState_REGION_STATE_FAILED {
			p.regionStates[region] = resyncing
		}
	}
}
