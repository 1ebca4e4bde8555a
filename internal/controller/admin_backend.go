package controller

import (
	"context"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/buildinfo"
	"github.com/epochvol/epochvol/internal/controller/admin"
	"github.com/epochvol/epochvol/internal/coordinator"
	"github.com/epochvol/epochvol/internal/eventloop"
	"github.com/epochvol/epochvol/internal/security"
)

// adminBackend implements admin.Controller.
type adminBackend struct{ controller *controller }

func (b adminBackend) FindActiveTerm() admin.Term {
	if t := b.controller.getConfirmedTerm(); t != nil {
		return t
	}
	return nil
}

func (b adminBackend) GetLeaderName() string { return b.controller.member.GetLeaderName() }

func (b adminBackend) ReadFormatVersion(ctx context.Context) uint32 {
	return b.controller.member.ReadFormatVersion(ctx)
}

func (b adminBackend) CheckReady() error { return b.controller.member.CheckReady() }

func (b adminBackend) ListQuorumWarnings() []string {
	warnings := b.controller.member.ListSlackWarnings()
	for _, settings := range b.controller.Cluster.Controllers {
		if failure := b.controller.member.GetCertificateFailure(settings.Name); failure != "" {
			warnings = append(warnings, security.DescribeReloadFailure(security.RoleController, settings.Name, failure))
		}
	}
	return warnings
}

func (b adminBackend) ListControllers() (controllers []*epochvolv1.Controller) {
	for _, settings := range b.controller.Cluster.Controllers {
		described := &epochvolv1.Controller{Name: settings.Name, Region: settings.Region, State: "active"}
		described.Version = buildinfo.GetVersion()
		if settings.Name != b.controller.Name {
			described.State = b.controller.member.DescribePeer(settings.Name)
			described.Version = b.controller.member.GetPeerVersion(settings.Name)
		}
		controllers = append(controllers, described)
	}
	return controllers
}

// RunTask implements admin.Term.
func (t *term) RunTask(ctx context.Context, body func(*coordinator.Coordinator, *eventloop.Task)) bool {
	return t.awaitOnLoop(ctx, func(finish func()) {
		t.coordinator.SpawnTask(func(task *eventloop.Task) {
			body(t.coordinator, task)
			finish()
		})
	})
}
