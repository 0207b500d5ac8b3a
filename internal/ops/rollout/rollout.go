// Package rollout moves the nodes of a serving cluster to another release. Each step derives its actions from the
// cluster's status and the platform's nodes, and stores no progress, so a new run continues an interrupted one.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/ops/admin"
)

const (
	statusTimeout       = time.Second
	callTimeout         = 3 * time.Second
	cleanupTimeout      = 10 * time.Second
	progressInterval    = 2 * time.Second
	defaultPollInterval = 200 * time.Millisecond

	noCoordinator = "no coordinator answers"
)

// ErrHalted reports a rollout that stopped because the cluster exceeded one of its Limits.
var ErrHalted = errors.New("halted")

// Stage is a point that an upgrade or a rollback has reached.
type Stage string

// The stages, in order. A rollback ends at StageRestarted.
const (
	// StageStarted precedes the first change.
	StageStarted Stage = "started"
	// StageDraining follows the start of the nodes of the new role, and precedes the first drain request.
	StageDraining Stage = "draining"
	// StageRestarted: every node runs the target, and every shard has its replicas.
	StageRestarted Stage = "restarted"
	// StageFinalized: the gate is armed or committed.
	StageFinalized Stage = "finalized"
	// StageConverted: the last old-format file is deleted. The gate of a cluster without data is still armed.
	StageConverted Stage = "converted"
)

// Client is the part of admin.Client that a rollout calls.
type Client interface {
	GetStatus(ctx context.Context) (*seguepb.ClusterStatus, error)
	RequestDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error)
	RequestRollbackDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error)
	CancelDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error)
	RemoveStoppedNodes(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error)
	FinalizeUpgradeTo(ctx context.Context, generation uint32, dryRun bool) (*seguepb.ClusterStatus, error)
	CancelUpgrade(ctx context.Context) (*seguepb.ClusterStatus, error)
	SetConversionPaused(ctx context.Context, paused bool) (*seguepb.ClusterStatus, error)
}

// Options adjusts Upgrade and Rollback. The callbacks run on the caller's goroutine, and may block.
type Options struct {
	// Generation is the generation of the target's binaries.
	Generation uint32
	// FinalGeneration permits the finalization of a generation above gate.MaxDefaultTarget.
	FinalGeneration uint32
	// Until is StageRestarted, StageFinalized or StageConverted. Rollback ignores it.
	Until Stage
	// OneAtATime drains the next node only when the previous one is ready.
	OneAtATime bool
	// CanaryDuration, if positive, is how long one node of each role runs the target before the others restart.
	// Rollback ignores it.
	CanaryDuration time.Duration
	// StartTimeout, if positive, bounds the waits of describeProblem, and that for a status during the restarts.
	StartTimeout time.Duration
	Limits       Limits
	// PollInterval is the delay between two status calls. The default is defaultPollInterval.
	PollInterval time.Duration
	// BeforeFinalize, if set, can prevent the finalization with an error.
	BeforeFinalize func(ctx context.Context, generation uint32) error
	OnStage        func(Stage)
	// OnProgress receives what the procedure waits for.
	OnProgress func(message string)
}

type rollout struct {
	client   Client
	platform Platform
	options  Options
	monitor  monitor
	// isAdmitted is set once the gate admits the target, and isRestarting from then until StageRestarted.
	isAdmitted, isRestarting bool
	isRollback               bool
	// requestTime is when drainNodes last requested permits.
	requestTime time.Time
	// hasOutdatedNodes is set once a listing has had a node to restart or to retire.
	hasOutdatedNodes bool
	// histories is by node ID.
	histories map[string]*nodeHistory
	// listingTime is the time of the latest poll, and statusTime that of the latest one with a status.
	listingTime, statusTime time.Time
	// nodes is the latest listing that had a status.
	nodes []Node
	// cancellationMessage is the latest report of cancelDrains.
	cancellationMessage string
}

// step returns what it is waiting for, or "" when it is complete. status is nil if no coordinator answers.
type step func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (blocker string, err error)

func newRollout(client Client, platform Platform, options Options) *rollout {
	options.PollInterval = cmp.Or(options.PollInterval, defaultPollInterval)
	return &rollout{
		client: client, platform: platform, options: options, monitor: monitor{limits: options.Limits},
		histories: map[string]*nodeHistory{},
	}
}

// Upgrade restarts the nodes on the target, and then continues until options.Until.
func Upgrade(ctx context.Context, client Client, platform Platform, options Options) error {
	if stages := []Stage{StageRestarted, StageFinalized, StageConverted}; !slices.Contains(stages, options.Until) {
		return fmt.Errorf("the final stage is %q, expected one of %v", options.Until, stages)
	}
	r := newRollout(client, platform, options)
	if err := r.repeatStep(ctx, refuseDecommissionedNodes(r.checkTargetIsAdmitted)); err != nil {
		return err
	}
	if err := r.restartAll(ctx); err != nil || options.Until == StageRestarted {
		return err
	}
	if options.BeforeFinalize != nil {
		if err := options.BeforeFinalize(ctx, r.getWriteGeneration()); err != nil {
			return err
		}
	}
	if err := r.repeatStep(ctx, r.finalizeGate); err != nil {
		return err
	}
	if r.reportStage(StageFinalized); options.Until == StageFinalized {
		return nil
	}
	if err := r.repeatStep(ctx, r.checkConverted); err != nil {
		return r.pauseConversionAfterHalt(ctx, err)
	}
	r.reportStage(StageConverted)
	return nil
}

// Rollback cancels a finalization, and restarts the nodes on the target. If the gate is committed to a later
// generation, it changes nothing and returns admin.ErrRefused.
func Rollback(ctx context.Context, client Client, platform Platform, options Options) error {
	if kubernetes, isKubernetes := platform.(*KubernetesPlatform); isKubernetes {
		if err := kubernetes.checkTemplatesRolledBack(ctx); err != nil {
			return err
		}
	}
	options.CanaryDuration = 0
	r := newRollout(client, platform, options)
	r.isRollback = true
	if err := r.repeatStep(ctx, refuseDecommissionedNodes(r.reopenGate)); err != nil {
		return err
	}
	return r.restartAll(ctx)
}

func (r *rollout) reportStage(stage Stage) {
	if r.options.OnStage != nil {
		r.options.OnStage(stage)
	}
}

func (r *rollout) reportProgress(message string) {
	if r.options.OnProgress != nil {
		r.options.OnProgress(message)
	}
}

// repeatStep runs next until it is complete. Meanwhile it checks the limits, and starts the nodes that have exited.
func (r *rollout) repeatStep(ctx context.Context, next step) error {
	reportTime := time.Now()
	// A callback between two steps may have blocked.
	r.listingTime, r.statusTime = reportTime, reportTime
	for {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, _ := r.client.GetStatus(callContext)
		cancel()
		nodes, err := r.platform.ListNodes(ctx, status)
		if err != nil {
			return err
		}
		r.hasOutdatedNodes = r.hasOutdatedNodes || len(selectNodes(nodes, Keep)) < len(nodes)
		if status != nil {
			r.nodes = nodes
			if err := r.monitor.checkStatus(status, time.Now()); err != nil {
				return err
			}
		}
		if err := r.recordNodes(nodes, status, time.Now()); err != nil {
			return err
		}
		if r.isRestarting {
			r.removeScaledDownNodes(ctx, status)
		}
		blocker, err := next(ctx, nodes, status)
		if err != nil || blocker == "" {
			return err
		}
		if err := r.platform.SuperviseNodes(ctx, r.isAdmitted); err != nil {
			return err
		}
		if time.Since(reportTime) > progressInterval {
			reportTime = time.Now()
			r.reportProgress("waiting: " + blocker)
		}
		if err := syncutil.SleepOrError(ctx, r.options.PollInterval); err != nil {
			return fmt.Errorf("%s: %w", blocker, err)
		}
	}
}

func (r *rollout) checkTargetIsAdmitted(_ context.Context, _ []Node, status *seguepb.ClusterStatus) (string, error) {
	if status == nil {
		return noCoordinator, nil
	}
	isDowngrading := status.GetGate() == "downgrading" && status.GetWriteGeneration() == r.options.Generation
	if isDowngrading || status.GetWriteGeneration() > r.options.Generation {
		return "", fmt.Errorf("a restart on generation %d is %w: the gate is %s at generation %d",
			r.options.Generation, admin.ErrRefused, status.GetGate(), status.GetWriteGeneration())
	}
	return "", nil
}
