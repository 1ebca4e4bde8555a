package coordinator

import (
	"testing"
	"time"
)

func TestPromotionLimiterBacksOffAndRecovers(t *testing.T) {
	var limiter promotionLimiter
	now := time.Hour
	for round, expectedSeconds := range []int{3, 3, 3, 6, 12, 24, 48, 48, 48} {
		expected := time.Duration(expectedSeconds) * time.Second
		for groupIndex := range 100 {
			if actual := limiter.getSilenceTimeout(now); actual != expected {
				t.Fatalf("round %d, group %d: the timeout is %s, expected %s", round, groupIndex, actual, expected)
			}
			limiter.countPromotion(now)
		}
		now += promotionRoundTime
	}
	if actual := limiter.getSilenceTimeout(now + 5*time.Minute); actual != ownerSilenceTimeout {
		t.Fatalf("the timeout is %s after 5 minutes, expected %s", actual, ownerSilenceTimeout)
	}
}
