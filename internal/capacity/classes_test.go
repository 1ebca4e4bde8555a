package capacity

import "testing"

func TestLimitsOfTheClasses(t *testing.T) {
	for _, test := range []struct {
		name                    string
		owner, standby, witness uint64
		expected                [ClassCount]uint64
	}{
		{"empty", 0, 0, 0, [...]uint64{91, 91, 91, 91, 94, 94, 100}},
		{"full of own volumes", 94, 0, 0, [...]uint64{91, 91, 91, 97, 97, 94, 100}},
		{"full of standbys", 0, 94, 0, [...]uint64{91, 91, 91, 94, 94, 97, 100}},
		{"full of witnesses", 35, 35, 21, [...]uint64{91, 91, 91, 91, 94, 97, 100}},
		{"with the reserve of witnesses", 45, 45, 0, [...]uint64{91, 91, 91, 93, 94, 97, 100}},
		{"with a part of the reserve used", 93, 1, 1, [...]uint64{91, 91, 91, 96, 96, 96, 100}},
	} {
		usage := Usage{UsableBytes: 100, OwnerBytes: test.owner, StandbyBytes: test.standby, WitnessBytes: test.witness}
		for class := range ClassCount {
			if actual := usage.GetLimitBytes(class); actual != test.expected[class] {
				t.Errorf("%s: class %d has limit %d, expected %d",
					test.name, class, actual, test.expected[class])
			}
		}
	}
}

func TestNoClassHasMoreSpaceThanAHigherOne(t *testing.T) {
	for owner := range uint64(101) {
		for standby := range 101 - owner {
			for witness := range 101 - owner - standby {
				usage := Usage{UsableBytes: 100, OwnerBytes: owner, StandbyBytes: standby, WitnessBytes: witness}
				for class := range ClassCount - 1 {
					if class == ClassStandby && standby+witness < uint64(FollowerReserve) {
						continue // The reserve of the followers precedes the owners.
					}
					if usage.GetLimitBytes(class) > usage.GetLimitBytes(class+1) {
						t.Fatalf("%+v: class %d has a higher limit than the next", usage, class)
					}
				}
			}
		}
	}
}
