package localcluster

import (
	"cmp"
	"context"
	"time"

	"github.com/segue-db/segue/internal/ops/rollout"
)

const (
	pollInterval = 50 * time.Millisecond
	callTimeout  = 3 * time.Second
)

// Stage is a point that an upgrade or a rollback has reached.
type Stage = rollout.Stage

// The stages of package rollout.
const (
	StageStarted   = rollout.StageStarted
	StageDraining  = rollout.StageDraining
	StageRestarted = rollout.StageRestarted
	StageFinalized = rollout.StageFinalized
	StageConverted = rollout.StageConverted
)

// UpgradeOptions adjusts Upgrade and Rollback. The callbacks run on the caller's goroutine, and may block.
type UpgradeOptions struct {
	// Until is StageRestarted, StageFinalized or, by default, StageConverted. Rollback ignores it.
	Until Stage
	// Generation is the newer of the two generations. The default is NewGeneration.
	Generation uint32
	// OlderGeneration defaults to the one before Generation.
	OlderGeneration uint32
	// OneAtATime drains the next node only when the previous one is ready.
	OneAtATime bool
	// WipeCaches empties each node's cache during its restart.
	WipeCaches bool
	OnStage    func(Stage)
	// OnProgress receives a line of text when a node restarts, and what the procedure waits for.
	OnProgress func(message string)
}

// Upgrade moves the cluster to options.Generation with the procedure of `seguectl upgrade run`. It continues
// an interrupted run. Like a process supervisor, it restarts the nodes that exit meanwhile.
func (c *Cluster) Upgrade(ctx context.Context, options UpgradeOptions) error {
	newer := cmp.Or(options.Generation, NewGeneration)
	return c.runRollout(ctx, rollout.Upgrade, cmp.Or(options.OlderGeneration, newer-1), newer, options)
}

// Rollback moves the cluster to options.OlderGeneration in the same way. Once the gate is
// committed, it changes nothing and returns admin.ErrRefused.
func (c *Cluster) Rollback(ctx context.Context, options UpgradeOptions) error {
	newer := cmp.Or(options.Generation, NewGeneration)
	return c.runRollout(ctx, rollout.Rollback, newer, cmp.Or(options.OlderGeneration, newer-1), options)
}

func (c *Cluster) runRollout(
	ctx context.Context, run func(context.Context, rollout.Client, rollout.Platform, rollout.Options) error,
	previousGeneration, generation uint32, options UpgradeOptions,
) error {
	platform, err := c.newPlatform(previousGeneration, generation, options)
	if err != nil {
		return err
	}
	client, err := c.DialAdmin()
	if err != nil {
		return err
	}
	defer client.Close()
	return run(ctx, client, platform, rollout.Options{
		FinalGeneration: generation,
		Generation:      generation, Until: cmp.Or(options.Until, StageConverted), OneAtATime: options.OneAtATime,
		PollInterval: pollInterval, OnStage: options.OnStage, OnProgress: options.OnProgress,
	})
}
