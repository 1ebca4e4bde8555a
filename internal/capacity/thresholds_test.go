package capacity

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestThresholdsAscend(t *testing.T) {
	thresholds := []struct {
		name    string
		percent Percent
	}{
		{"PlacementLimit", PlacementLimit},
		{"PlacementLimit+RebalancingMargin", PlacementLimit + RebalancingMargin},
		{"ExactUsageLimit", ExactUsageLimit},
		{"FurtherCopyLimit", FurtherCopyLimit},
		{"WarningAlert", WarningAlert},
		{"EvictionLimit", EvictionLimit},
		{"CopyLimit", CopyLimit},
		{"LastResortLimit", LastResortLimit},
		{"CriticalAlert", CriticalAlert},
		{"GrowthLimit", GrowthLimit},
		{"FollowerLimit", FollowerLimit},
		{"OwnerLimit", OwnerLimit},
		{"the usable bytes", 100},
	}
	for index, higher := range thresholds[1:] {
		if lower := thresholds[index]; lower.percent >= higher.percent {
			t.Errorf("%s is %d%%, expected less than %s at %d%%",
				lower.name, lower.percent, higher.name, higher.percent)
		}
	}
}

func TestOwnersLeaveBetweenTheWarningAndTheLimitOfCopies(t *testing.T) {
	if EvictionLimit <= WarningAlert || EvictionLimit >= CopyLimit {
		t.Errorf("EvictionLimit is %d%%, expected between %d%% and %d%%", EvictionLimit, WarningAlert, CopyLimit)
	}
}

func TestNoGrowthIsRefusedBelowTheCriticalAlert(t *testing.T) {
	for _, class := range []Class{ClassWitness, ClassStandby, ClassOwner} {
		limit := GetGrowthLimitBytes(1, Usage{UsableBytes: 100}.GetLimitBytes(class), 100)
		if Percent(limit) < CriticalAlert {
			t.Errorf("class %d refuses growth at %d%%, expected at least %d%%", class, limit, CriticalAlert)
		}
	}
}

func TestAlertRulesUseTheThresholds(t *testing.T) {
	content, err := os.ReadFile("../../packaging/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr         string
				Labels, Annotations map[string]string
			}
		}
	}
	if err := yaml.Unmarshal(content, &file); err != nil {
		t.Fatal(err)
	}
	thresholdsBySeverity := map[string]Percent{"warning": WarningAlert, "critical": CriticalAlert}
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			if !strings.Contains(rule.Expr, "epochvol_store_live_bytes") {
				continue
			}
			threshold := thresholdsBySeverity[rule.Labels["severity"]]
			delete(thresholdsBySeverity, rule.Labels["severity"])
			expected := fmt.Sprintf("epochvol_store_live_bytes / epochvol_store_usable_bytes > %g",
				threshold.GetFraction())
			if rule.Expr != expected {
				t.Errorf("%s has expr %q, expected %q", rule.Alert, rule.Expr, expected)
			}
			summary := rule.Annotations["summary"]
			if !strings.Contains(summary, fmt.Sprintf("over %d%% full", threshold)) {
				t.Errorf("%s has summary %q, expected it to name %d%%", rule.Alert, summary, threshold)
			}
		}
	}
	if len(thresholdsBySeverity) > 0 {
		t.Errorf("no alert rule has the thresholds %v", thresholdsBySeverity)
	}
}

func TestMirrorCopyStartsAtSeventyPercentOfTheCapacity(t *testing.T) {
	const capacityBytes = 1 << 40
	// Under random overwrites a store reports up to 3% more live bytes than it holds.
	liveBytes := Percent(103).GetBytes(Percent(70).GetBytes(capacityBytes))
	limitBytes := FurtherCopyLimit.GetBytes(Usable.GetBytes(capacityBytes))
	if limitBytes < liveBytes {
		t.Errorf("limitBytes=%d, expected at least liveBytes=%d", limitBytes, liveBytes)
	}
}
