package podrecovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/kubernetes/scheme"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"k8s.io/client-go/tools/record"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/csi"
)

// componentName names the leader's Lease, and the webhook's Service, EndpointSlice and configuration.
const componentName = "epochvol-recovery"

const (
	passInterval = time.Second
	// registrationInterval is how soon the leader repairs a webhook configuration that was replaced.
	registrationInterval = 30 * time.Second
	listingTimeout       = 10 * time.Second
	actionTimeout        = 30 * time.Second
	// Beyond maxActionCount running actions, the others wait.
	maxActionCount = 512

	leaderLeaseDuration = 15 * time.Second
	leaderRenewDeadline = 10 * time.Second
	leaderRetryPeriod   = 2 * time.Second
	// isolationTimeout exceeds an election of the epochvol controllers.
	isolationTimeout = 2 * listingTimeout
	// campaignDelay follows each term. It exceeds leaderRetryPeriod with its jitter, so that another replica wins.
	campaignDelay = 3 * leaderRetryPeriod
)

// Cluster is the part of client.Client that the controller uses.
type Cluster interface {
	ListVolumes(context.Context, *epochvolv1.ListVolumesRequest) (*epochvolv1.ListVolumesResponse, error)
	ListFailovers(context.Context, *epochvolv1.ListFailoversRequest) (*epochvolv1.ListFailoversResponse, error)
	GetVolume(ctx context.Context, name string) (*epochvolv1.Volume, error)
	ChangeAttachments(context.Context, *epochvolv1.AttachmentChange) (attachmentVersion uint64, _ error)
}

// Options configures RunController.
type Options struct {
	// Cluster must have an administrator's certificate.
	Cluster Cluster
	// OpenAPI returns a client that has its own rate limit.
	OpenAPI func() (kubernetes.Interface, error)
	// Namespace has the leader's Lease and the webhook's Service.
	Namespace string
	// WebhookAddress must be reachable from the API server.
	WebhookAddress netip.AddrPort
	Logger         *slog.Logger
}

// Controller is one replica. Only the leader changes anything.
type Controller struct {
	options   Options
	cluster   Cluster
	api       kubernetes.Interface
	eventAPI  kubernetes.Interface
	leaseAPI  kubernetes.Interface
	recorder  record.EventRecorder
	informers *informers
	refusals  refusals
	// latestState is that of the last pass, or nil before the first.
	latestState atomic.Pointer[state]
}

// RunController returns nil once ctx ends. A replica that loses the leader's Lease campaigns again.
func RunController(ctx context.Context, options Options) error {
	// Thousands of actions must delay neither the requests for Leases nor their own Events.
	api, actionErr := options.OpenAPI()
	leaseAPI, leaseErr := options.OpenAPI()
	eventAPI, eventErr := options.OpenAPI()
	if err := errors.Join(actionErr, leaseErr, eventErr); err != nil {
		return err
	}
	broadcaster := record.NewBroadcaster(record.WithContext(ctx))
	broadcaster.StartRecordingToSink(&coreclient.EventSinkImpl{Interface: eventAPI.CoreV1().Events("")})
	c := &Controller{
		options: options, cluster: options.Cluster, api: api, eventAPI: eventAPI, leaseAPI: leaseAPI,
		recorder: broadcaster.NewRecorder(scheme.Scheme, corev1.EventSource{Component: componentName}),
	}
	server, certificatePEM, err := c.newWebhookServer()
	if err != nil {
		return err
	}
	if c.informers, err = startInformers(ctx, api); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.ListenAndServeTLS("", "") })
	electionErr := c.runElections(ctx, certificatePEM)
	_ = server.Close()
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the webhook: %w", err)
	}
	return electionErr
}

// runElections returns nil once ctx ends.
func (c *Controller) runElections(ctx context.Context, certificatePEM []byte) error {
	identity := fmt.Sprintf("%s-%x", c.options.WebhookAddress.Addr(), client.GenerateID())
	for ctx.Err() == nil {
		termContext, resign := context.WithCancel(ctx)
		elector, err := leaderelection.NewLeaderElector(leaderelection.LeaderElectionConfig{
			Lock: &resourcelock.LeaseLock{
				LeaseMeta:  metav1.ObjectMeta{Namespace: c.options.Namespace, Name: componentName},
				Client:     c.leaseAPI.CoordinationV1(),
				LockConfig: resourcelock.ResourceLockConfig{Identity: identity},
			},
			LeaseDuration: leaderLeaseDuration, RenewDeadline: leaderRenewDeadline, RetryPeriod: leaderRetryPeriod,
			ReleaseOnCancel: true,
			Callbacks: leaderelection.LeaderCallbacks{
				OnStartedLeading: func(ctx context.Context) {
					defer resign()
					c.runLeader(ctx, certificatePEM)
				},
				OnStoppedLeading: func() {},
			},
		})
		if err != nil {
			resign()
			return err
		}
		elector.Run(termContext)
		resign()
		clock.SleepFor(ctx, campaignDelay)
	}
	return nil
}

// runLeader registers the webhook before it deletes a pod. If that fails, pods are still replaced.
// It returns once no epochvol controller has answered for isolationTimeout, since another replica may reach one.
func (c *Controller) runLeader(ctx context.Context, certificatePEM []byte) {
	c.latestState.Store(c.informers.readState())
	registerWebhook := func(ctx context.Context) error { return c.registerWebhook(ctx, certificatePEM) }
	c.runStep(ctx, "registering the webhook", registerWebhook)
	webhookStartTime := time.Now()
	go c.repeatStep(ctx, registrationInterval, "registering the webhook", registerWebhook)
	go c.repeatStep(ctx, failoverInterval, "reporting failovers", func(ctx context.Context) error {
		return c.reportFailovers(ctx, c.latestState.Load())
	})
	var actions schedule
	lastListingTime := time.Now()
	slots := semaphore.NewWeighted(maxActionCount)
	for clock.SleepFor(ctx, passInterval) { // The first interval lets the API servers see the registration.
		s := c.informers.readState()
		s.webhookStartTime = webhookStartTime
		s.volumes, s.unavailableNames = c.listVolumes(ctx, s)
		if s.volumes != nil {
			lastListingTime = time.Now()
		} else if time.Since(lastListingTime) >= isolationTimeout {
			c.options.Logger.Warn("resigning, because no epochvol controller answers this replica")
			return
		}
		s.refusals = c.refusals.listRefusals(time.Now())
		c.latestState.Store(s)
		for _, next := range actions.startDueActions(c.planConfirmedActions(ctx, s), time.Now()) {
			go func() {
				// The timeout includes the wait for a slot, so that no action runs on an old state.
				hasSucceeded := c.runStep(ctx, next.getKey(), func(ctx context.Context) error {
					if err := slots.Acquire(ctx, 1); err != nil {
						return err
					}
					defer slots.Release(1)
					return c.executeAction(ctx, next)
				})
				if hasSucceeded {
					c.options.Logger.Info("done", "operation", next.getKey(), "cause", next.message)
				}
				actions.finishAction(next, !hasSucceeded, time.Now())
			}()
		}
	}
}

func (c *Controller) runStep(ctx context.Context, operation string, run func(context.Context) error) (hasSucceeded bool) {
	stepContext, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	err := run(stepContext)
	if err != nil && ctx.Err() == nil {
		c.options.Logger.Warn("failed", "operation", operation, "error", err)
	}
	return err == nil
}

func (c *Controller) repeatStep(
	ctx context.Context, interval time.Duration, operation string, run func(context.Context) error,
) {
	for clock.SleepFor(ctx, interval) {
		c.runStep(ctx, operation, run)
	}
}

// listVolumes returns nil if no epochvol controller answers.
func (c *Controller) listVolumes(ctx context.Context, s *state) (_ map[csi.Handle]*epochvolv1.Volume, unavailableNames []string) {
	request := &epochvolv1.ListVolumesRequest{OmitsUnknownNames: true}
	for _, persistentVolume := range s.persistentVolumes {
		if handle, isOwn := getHandle(persistentVolume); isOwn {
			request.Names = append(request.Names, handle.Name)
		}
	}
	volumes := map[csi.Handle]*epochvolv1.Volume{}
	if len(request.Names) == 0 {
		return volumes, nil
	}
	slices.Sort(request.Names)
	request.Names = slices.Compact(request.Names)
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	listing, err := c.cluster.ListVolumes(ctx, request)
	if err != nil {
		c.options.Logger.Warn("failed", "operation", "listing the volumes", "error", err)
		return nil, nil
	}
	for _, volume := range listing.GetVolumes() {
		volumes[csi.GetHandle(volume)] = volume
	}
	return volumes, listing.GetUnavailableNames()
}
