package replicaset

import "testing"

func TestWitnessCopyIsEvictedOnlyBesideAStandbyWithoutOptionalData(t *testing.T) {
	t.Parallel()
	for _, hasOptionalData := range []bool{false, true} {
		progress := Progress{IsComplete: true, IsProtecting: true, IsEvictable: true, HasOptionalData: hasOptionalData}
		set := Set{Replicas: []Replica{
			{Assignment: Assignment{Role: Standby, Content: Full}, Status: Counted, Progress: progress},
			{Assignment: Assignment{Role: Witness, Content: Full}, Status: Counted},
		}}
		if canEvict := set.CanEvictWitnessCopy(&set.Replicas[1]); canEvict == hasOptionalData {
			t.Errorf("canEvict=%t beside a standby with hasOptionalData=%t", canEvict, hasOptionalData)
		}
	}
}
