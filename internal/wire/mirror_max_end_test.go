package wire

import "testing"

// getEastMirrorMaxEnd describes a record without max_end whose owner is in west. oldRegions has the
// previous owner's region for each epoch from 2 on, or "" if it has no report. A fork is ten times its epoch.
func getEastMirrorMaxEnd(oldRegions ...string) uint64 {
	record := &GroupRecord{Epoch: 1, Owner: &Member{Region: "west"}}
	for _, region := range oldRegions {
		record.Epoch++
		record.History = append(record.History, &EpochEntry{Epoch: record.Epoch, Fork: 10 * record.Epoch})
		if region != "" {
			report := &FailoverReport{NewEpoch: record.Epoch, Fork: record.GetFork(), OldOwner: &Member{Region: region}}
			record.Reports = append(record.Reports, report)
		}
	}
	return record.GetMirrorMaxEnd(&Follower{Role: Role_ROLE_MIRROR, Member: &Member{Region: "east"}})
}

func TestMirrorMaxEndFollowsFromTheReports(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		oldRegions []string
		expected   uint64
	}{
		"one failover":                   {[]string{"east"}, 20},
		"later recoveries":               {[]string{"east", "west", "west"}, 20},
		"second failover":                {[]string{"east", "", "east"}, 40},
		"possible failback and new move": {[]string{"east", "", ""}, 0},
		"no report of the region":        {[]string{"north"}, 0},
	} {
		if actual := getEastMirrorMaxEnd(test.oldRegions...); actual != test.expected {
			t.Errorf("%s: maxEnd=%d, expected %d", name, actual, test.expected)
		}
	}
}
