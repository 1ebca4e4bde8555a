package epochvolv1

import "strings"

// A target names a volume or a consistency group. One of these prefixes selects the kind.
const (
	VolumeTargetPrefix = "volume:"
	GroupTargetPrefix  = "group:"
)

// GetTargetName returns target without its prefix.
func GetTargetName(target string) string {
	if name, isVolume := strings.CutPrefix(target, VolumeTargetPrefix); isVolume {
		return name
	}
	return strings.TrimPrefix(target, GroupTargetPrefix)
}
