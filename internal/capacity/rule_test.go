package capacity

import "testing"

func TestVerdicts(t *testing.T) {
	type sizes = [KindCount]uint64
	remote := func(growthBytes int64) Request { return Request{Class: ClassRemoteCopy, GrowthBytes: growthBytes} }
	for name, test := range map[string]struct {
		evictableBytes sizes
		transientBytes uint64
		request        Request
		expected       Decision
	}{
		"free space":                 {sizes{}, 0, remote(5), Decision{Admit, 0}},
		"nothing to evict":           {sizes{}, 0, remote(6), Decision{Refuse, -1}},
		"third copies":               {sizes{KindThirdCopy: 4}, 0, remote(9), Decision{Admit, 0}},
		"below second copies":        {sizes{KindSecondCopy: 9}, 0, remote(3), Decision{Admit, 0}},
		"margin of second copies":    {sizes{KindSecondCopy: 9}, 0, remote(4), Decision{Delay, -1}},
		"transient bytes":            {sizes{KindSecondCopy: 9}, 1, remote(4), Decision{Admit, 0}},
		"transient bytes take space": {sizes{KindSecondCopy: 9}, 5, remote(6), Decision{Delay, -1}},
		"more than second copies":    {sizes{KindSecondCopy: 9}, 0, remote(15), Decision{Refuse, -12}},
		"witnesses' copies":          {sizes{KindWitnessCopy: 4}, 0, remote(9), Decision{Delay, -4}},
		"stalled copy": {
			sizes{KindSecondCopy: 9}, 0,
			Request{Class: ClassRemoteCopy, GrowthBytes: 14, MayEvictSecondCopies: true}, Decision{Admit, 0},
		},
		"second copy beside others": {
			sizes{KindSecondCopy: 9}, 0,
			Request{Class: ClassSecondCopy, GrowthBytes: 3, MayEvictSecondCopies: true}, Decision{Refuse, -1},
		},
		"third copy evicts nothing": {
			sizes{KindThirdCopy: 9, KindWitnessCopy: 9}, 0,
			Request{Class: ClassFurtherCopy, GrowthBytes: 3}, Decision{Refuse, -1},
		},
		"fetch": {
			sizes{KindSecondCopy: 2, KindRebuiltCopy: 3}, 0,
			Request{Class: ClassOwner, GrowthBytes: 17}, Decision{Admit, 0},
		},
		"explicit limit without growth": {sizes{}, 0, Request{Class: ClassOwner, Limit: 80}, Decision{Refuse, -5}},
	} {
		usage := Usage{UsableBytes: 100, LiveBytes: 85}
		usage.EvictableBytes, usage.TransientBytes = test.evictableBytes, test.transientBytes
		if actual := DecideRequest(usage, test.request); actual != test.expected {
			t.Errorf("%s: decision=%+v, expected %+v", name, actual, test.expected)
		}
	}
}
