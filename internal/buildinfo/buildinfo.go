// Package buildinfo identifies the running binary.
package buildinfo

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Release is the number of the release that this source belongs to. scripts/package reads this line.
const Release = "0.6.0"

// version is set by scripts/package with -ldflags -X.
var version string

var getSourceVersion = sync.OnceValue(func() string {
	if buildInfo, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range buildInfo.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+g%.8s", Release, setting.Value)
			}
		}
	}
	return Release
})

// GetVersion returns the version of the package, or else Release with the commit that Go has recorded.
func GetVersion() string {
	if version != "" {
		return version
	}
	return getSourceVersion()
}
