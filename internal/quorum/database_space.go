package quorum

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/epochvol/epochvol/internal/clock"
)

// minReclaimableBytes is the least free space for which the database is defragmented.
const minReclaimableBytes = 128 << 20

// reclaimSpace defragments the database if that is due. It also clears the alarm NOSPACE, with which
// etcd refuses every put once a database file has reached databaseQuotaBytes. Each member checks its
// own file for every put, so one that is still full raises the alarm again.
func (m *Member) reclaimSpace(ctx context.Context, server *runningServer) {
	alarms := slices.DeleteFunc(server.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool {
		return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE
	})
	totalBytes, usedBytes := server.Backend().Size(), server.Backend().SizeInUse()
	// Free pages are reused, so only a lasting decrease of the data frees half of the file.
	freeBytes := totalBytes - usedBytes
	if freeBytes >= minReclaimableBytes && (freeBytes >= usedBytes || len(alarms) > 0) {
		m.defragmentDatabase(ctx, server)
	}
	if server.isLeader() && server.Backend().Size()+minReclaimableBytes <= databaseQuotaBytes {
		for _, alarm := range alarms {
			m.clearAlarm(ctx, server, alarm)
		}
	}
}

func (m *Member) defragmentDatabase(ctx context.Context, server *runningServer) {
	startTime, oldBytes := time.Now(), server.Backend().Size()
	if err := server.Defragment(); err != nil {
		m.logger.Error("defragmenting the database failed", "error", err)
		clock.SleepFor(ctx, historyRetention)
		return
	}
	m.logger.Info("defragmented the database", "old_bytes", oldBytes, "bytes", server.Backend().Size(),
		"seconds", time.Since(startTime).Seconds())
}

func (m *Member) clearAlarm(ctx context.Context, server *runningServer, alarm *etcdserverpb.AlarmMember) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm,
	})
	if err != nil {
		m.logger.Info("clearing an alarm failed; retrying", "alarm", alarm.Alarm.String(), "error", err)
	} else {
		m.logger.Warn("cleared an alarm, since the database is below its quota", "alarm", alarm.Alarm.String())
	}
}
