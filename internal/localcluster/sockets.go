package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/epochvol/epochvol/internal/wan"
)

// Indexes of the columns of /proc/net/tcp. See the kernel's Documentation/networking/proc_net_tcp.rst.
const (
	localAddressColumn  = 1
	remoteAddressColumn = 2
	inodeColumn         = 9
)

// listSockets returns the IPv4 TCP sockets that the processes have open.
func listSockets(processes []process) ([]wan.SocketPorts, error) {
	descriptorTargets := map[string]bool{}
	for _, p := range processes {
		if p.isStopped() {
			continue
		}
		// A descriptor, or the whole process, may disappear meanwhile. Its socket is then closed.
		directory := filepath.Join("/proc", strconv.Itoa(p.PID), "fd")
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if target, err := os.Readlink(filepath.Join(directory, entry.Name())); err == nil {
				descriptorTargets[target] = true
			}
		}
	}
	table, err := os.ReadFile("/proc/net/tcp")
	if err != nil {
		return nil, fmt.Errorf("list TCP sockets: %w", err)
	}
	var sockets []wan.SocketPorts
	for line := range strings.Lines(string(table)) {
		columns := strings.Fields(line)
		if len(columns) <= inodeColumn || !descriptorTargets["socket:["+columns[inodeColumn]+"]"] {
			continue
		}
		var socket wan.SocketPorts
		var host uint32
		addresses := columns[localAddressColumn] + " " + columns[remoteAddressColumn]
		if _, err := fmt.Sscanf(addresses, "%x:%x %x:%x", &host, &socket.LocalPort, &host, &socket.RemotePort); err != nil {
			return nil, fmt.Errorf("parse %q in /proc/net/tcp: %w", addresses, err)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}
