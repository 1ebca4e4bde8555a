package quorum

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commitSeconds prometheus.Histogram
	proposals     *prometheus.CounterVec
	transactions  *prometheus.CounterVec
	replacements  prometheus.Counter
}

func newMetrics(member *Member, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(*runningServer) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if server := member.server.Load(); server != nil {
				return getValue(server)
			}
			return 0
		})
	}
	addBooleanGauge := func(name, help string, getValue func(*runningServer) bool) {
		addGauge(name, help, func(server *runningServer) float64 {
			if getValue(server) {
				return 1
			}
			return 0
		})
	}
	addBooleanGauge("epochvol_quorum_is_leader", "1 if this member is the Raft leader.", (*runningServer).isLeader)
	addBooleanGauge("epochvol_quorum_has_leader", "1 if this member runs and knows a leader.", func(server *runningServer) bool { return server.Lead() != 0 })
	addGauge("epochvol_quorum_term", "The member's Raft term.", func(server *runningServer) float64 { return float64(server.raftNode.Status().GetTerm()) })
	addGauge("epochvol_quorum_database_bytes", "Size of the database file.", func(server *runningServer) float64 { return float64(server.Backend().Size()) })
	addGauge("epochvol_quorum_database_used_bytes", "Part of the database file that is not free.",
		func(server *runningServer) float64 { return float64(server.Backend().SizeInUse()) })
	return &metrics{
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "epochvol_quorum_commit_seconds", Help: "Latency of one proposal.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 11),
		}),
		proposals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "epochvol_quorum_proposals_total", Help: "Raft proposals, each of one or more transactions, by result: applied or error.",
		}, []string{"result"}),
		transactions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "epochvol_quorum_transactions_total", Help: "Evaluated transactions by result: committed or conflict.",
		}, []string{"result"}),
		replacements: factory.NewCounter(prometheus.CounterOpts{
			Name: "epochvol_quorum_member_replacements_total", Help: "Members that this controller replaced with a learner.",
		}),
	}
}
