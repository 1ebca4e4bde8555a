package quorum

import "testing"

// etcd's own compactor would panic during a slow start, which a test cannot cause.
func TestHistoryIsCompactedWithoutTheCompactorOfEtcd(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putKey(0, "first")
	for _, member := range c.members {
		server := member.server.Load()
		if retention := server.Cfg.AutoCompactionRetention; retention != 0 {
			t.Fatalf("AutoCompactionRetention=%v, expected 0", retention)
		}
		c.waitUntil("the history is compacted", func() bool { return server.KV().FirstRev() > 0 })
	}
}
