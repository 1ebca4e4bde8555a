package quorum

import (
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func TestSlackWarnings(t *testing.T) {
	// A controller's region is the first letter of its name.
	for _, test := range []struct{ voters, running, expected string }{
		{"e w n", "e w n", ""},
		{"e w n", "w n", "2 of its 3 voters are up, so the loss of one more"},
		{"e w1 w2 n1 n2", "e w1 w2 n1 n2", ""},
		{"e w1 w2 n1 n2", "w1 w2 n1 n2", ""},
		{"e w1 w2 n1 n2", "e w1 w2 n1", "4 of its 5 voters are up, so region w could not fail over"},
		{"e w1 w2 n1 n2", "e w1 w2", "the loss of one more"},
		{"e1 e2 e3 w1 w2 w3 n1 n2 n3", "e1 e2 w1 w2 w3 n1 n2 n3", ""},
	} {
		cluster := &config.Cluster{Regions: []string{"e", "w", "n"}}
		for name := range strings.FieldsSeq(test.voters) {
			cluster.Controllers = append(cluster.Controllers, config.Controller{Name: name, Region: name[:1]})
		}
		warnings := listSlackWarnings(cluster, len(cluster.Controllers), strings.Fields(test.running))
		if len(warnings) != min(len(test.expected), 1) || !strings.Contains(strings.Join(warnings, ""), test.expected) {
			t.Errorf("voters=%q running=%q: warnings are %q, expected %q", test.voters, test.running, warnings, test.expected)
		}
	}
}
