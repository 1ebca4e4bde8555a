package quorum

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestSpaceAlarmIsClearedBelowTheQuota(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	for index, member := range c.members {
		c.waitUntil("the alarm is raised", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
			defer cancel()
			_, err := member.server.Load().Alarm(ctx, &etcdserverpb.AlarmRequest{
				Action:   etcdserverpb.AlarmRequest_ACTIVATE,
				MemberID: c.getMemberID(index), Alarm: etcdserverpb.AlarmType_NOSPACE,
			})
			return err == nil
		})
	}
	c.putKey(0, "a")
	c.checkKeys(1, "a")
}
