package wire

import "fmt"

// The quorum's records, the controller's requests and the nodes' metadata share one format version.
const (
	// MinFormatVersion is the lowest version of stored data that this release opens.
	MinFormatVersion = 1
	// MinLiveFormatVersion is the lowest version of a running cluster that this release joins.
	MinLiveFormatVersion = 4
	// FormatVersion becomes the cluster's version once every process supports it.
	FormatVersion = 5
)

// PeerFormatVersion is the version of the messages between nodes.
const PeerFormatVersion = 1

// IsFormatSupported reports whether this release reads version.
func IsFormatSupported(version uint32) bool {
	return version >= MinFormatVersion && version <= FormatVersion
}

// NewUpgradePathError refuses a cluster that runs below MinLiveFormatVersion. finding says what shows that.
func NewUpgradePathError(finding string) error {
	return fmt.Errorf("%s, and this release runs only beside 0.5.0: finish a rolling upgrade to 0.5.0 first, "+
		"or stop every controller and node and then start them with this release", finding)
}
