package attach

import (
	"os"
	"path/filepath"
	"strings"
)

// ListHostDirectories returns the directory of each host that runs on this machine and has saved an
// attachment. A path leads through the descriptor of the host's lock, so it is valid for a host in any
// mount namespace, until that process ends. The caller must be root to find other users' hosts.
func ListHostDirectories() (directories []string) {
	// Each error means that the process has ended, or is not a host.
	programLinks, _ := filepath.Glob("/proc/[0-9]*/exe")
	for _, programLink := range programLinks {
		// Another program's directory may be on a stalled device, where a lookup would block.
		if program, _ := os.Readlink(programLink); !strings.HasPrefix(filepath.Base(program), "epochvol") {
			continue
		}
		descriptorDirectory := filepath.Join(filepath.Dir(programLink), "fd")
		descriptors, _ := os.ReadDir(descriptorDirectory)
		for _, descriptor := range descriptors {
			directory := filepath.Join(descriptorDirectory, descriptor.Name())
			if _, err := os.Stat(filepath.Join(directory, stateFileName)); err == nil {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}
