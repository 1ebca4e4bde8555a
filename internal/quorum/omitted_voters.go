package quorum

import (
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// Only a majority of the voters can admit a member or confirm its records. If the configuration lists no such
// majority, a member also calls the omitted voters, at the addresses that it has stored, until they are removed.

// selectPeers creates a client of each other configured controller, and of each omitted voter that the member needs.
func (m *Member) selectPeers(storedAddresses []*wire.ControllerAddress) {
	for _, controller := range m.options.Cluster.Controllers {
		m.addresses = append(m.addresses, &wire.ControllerAddress{Name: controller.Name, Region: controller.Region, ApiAddress: controller.APIAddress})
	}
	omitted := slices.DeleteFunc(storedAddresses, func(address *wire.ControllerAddress) bool { return m.isConfigured(address.Name) })
	needsOmittedVoters := false
	if len(omitted) > 0 {
		position, _ := m.directory.readLogPosition() // waitForAdmission reports the error.
		voterNames := position.GetVoterNames()
		omitted = slices.DeleteFunc(omitted, func(address *wire.ControllerAddress) bool { return !slices.Contains(voterNames, address.Name) })
		needsOmittedVoters = len(voterNames)-len(omitted) < computeMajority(len(voterNames))
	}
	m.addresses = append(m.addresses, omitted...)
	for _, address := range m.addresses {
		if address.Name != m.options.Name && (needsOmittedVoters || m.isConfigured(address.Name)) {
			m.peers[address.Name] = m.options.NewPeerClient(address)
		}
	}
}

func (m *Member) isConfigured(name string) bool {
	return slices.Contains(m.listControllerNames(), name)
}

// isPeerRemoved reports whether neither the configuration nor the present membership lists name.
func (m *Member) isPeerRemoved(name string) bool {
	server := m.server.Load()
	return !m.isConfigured(name) && server != nil && isClosed(server.ReadyNotify()) && FindMember(listMembers(server.EtcdServer), name) == nil
}
