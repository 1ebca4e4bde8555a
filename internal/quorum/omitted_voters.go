package quorum

import (
	"fmt"
	"slices"

	"github.com/epochvol/epochvol/internal/wire"
)

// Only a majority of the voters can admit a member or confirm its records. If the configuration lists no such
// majority, a member also calls the omitted voters, at the addresses that it has stored, until they are removed.

// selectPeers creates a client of each other configured controller, and of each omitted voter that the member needs.
func (m *Member) selectPeers(storedAddresses []*wire.ControllerAddress) error {
	for _, controller := range m.options.Cluster.Controllers {
		m.addresses = append(m.addresses, &wire.ControllerAddress{Name: controller.Name, Region: controller.Region, ApiAddress: controller.APIAddress})
	}
	omitted := slices.DeleteFunc(slices.Clone(storedAddresses), func(address *wire.ControllerAddress) bool {
		return m.isConfigured(address.Name)
	})
	needsOmittedVoters := false
	if len(omitted) > 0 {
		position, _ := m.directory.readLogPosition() // waitForAdmission reports the error.
		voterNames := position.GetVoterNames()
		omitted = slices.DeleteFunc(omitted, func(address *wire.ControllerAddress) bool { return !slices.Contains(voterNames, address.Name) })
		needsOmittedVoters = len(voterNames)-len(omitted) < computeMajority(len(voterNames))
	}
	if len(omitted) > 0 {
		if err := checkOnlyRemovals(storedAddresses, m.addresses, omitted[0].Name); err != nil {
			return err
		}
	}
	m.addresses = append(m.addresses, omitted...)
	for _, address := range m.addresses {
		if address.Name != m.options.Name && (needsOmittedVoters || m.isConfigured(address.Name)) {
			m.peers[address.Name] = m.options.NewPeerClient(address)
		}
	}
	return nil
}

// checkOnlyRemovals refuses a configuration that omits the voter omittedName and has a new name or
// API address. That voter may be the leader, and could then neither call the controller nor be called.
func checkOnlyRemovals(stored, configured []*wire.ControllerAddress, omittedName string) error {
	for _, address := range configured {
		isUnchanged := func(previous *wire.ControllerAddress) bool {
			return previous.Name == address.Name && previous.ApiAddress == address.ApiAddress
		}
		if !slices.ContainsFunc(stored, isUnchanged) {
			return fmt.Errorf("the configuration omits the voter %[1]s, and also adds controller %[2]s or changes "+
				"its api_address. Start this controller with the previous configuration, stop %[1]s, "+
				"run `epochvol quorum remove %[1]s`, and then repeat the edit", omittedName, address.Name)
		}
	}
	return nil
}

func (m *Member) isConfigured(name string) bool {
	return slices.Contains(m.listControllerNames(), name)
}

// isPeerRemoved reports whether neither the configuration nor the present membership lists name.
func (m *Member) isPeerRemoved(name string) bool {
	server := m.server.Load()
	return !m.isConfigured(name) && server != nil && isClosed(server.ReadyNotify()) && FindMember(listMembers(server.EtcdServer), name) == nil
}
