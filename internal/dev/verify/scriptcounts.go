package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// A script has several calls, so faults fail it more often than a request. One in maxRunsPerSuccess must succeed.
	maxRunsPerSuccess = 10
	// Fewer than minCheckedRunCount runs can all coincide with faults.
	minCheckedRunCount = 30
)

var errWritesPaused = errors.New("the writes are paused")

// script is a sequence of calls that depend on each other.
type script struct {
	name string
	// rate is the number of runs per second under load.
	rate float64
	// run returns nil if the calls that the script tests have succeeded.
	run                      func(context.Context, *rand.Rand) error
	runCount, succeededCount atomic.Int64
}

func (w *workload) listScripts() []*script {
	return append([]*script{
		w.newWriteScript("resends", 6, w.writeWithResends),
		{name: "alias change", rate: 0.5, run: w.switchAlias},
		{name: "query iterator", rate: 1, run: w.runQueryIterator},
		{name: "search iterator", rate: 1, run: w.runSearchIterator},
		w.newWriteScript("delete by filter", 2, w.upsertDuringFilterDelete),
		w.newWriteScript("write after a timeout", 2, w.writeAfterTimeout),
		w.newWriteScript("late keyed resend", 1, w.writeAndResendKeyed),
		{name: "late alias change", rate: 0.1, run: w.alterAliasAfterTimeout},
		{name: "late drop", rate: 0.1, run: w.createAfterDropTimeout},
		w.newWriteScript("partial upsert", 2, w.writeDuringPartialUpserts),
	}, w.listSchemaScripts()...)
}

func (s *script) runAndCount(ctx context.Context, random *rand.Rand) {
	err := s.run(ctx, random)
	if !errors.Is(err, errWritesPaused) {
		s.runCount.Add(1)
	}
	if err == nil {
		s.succeededCount.Add(1)
	}
}

// checkScriptCounts reports each script that has rarely succeeded under load. Outages can fail any share of the runs.
func (w *workload) checkScriptCounts(scripts []*script) {
	for _, s := range scripts {
		succeededCount, runCount := s.succeededCount.Load(), s.runCount.Load()
		w.addEvent("script %q: %d of %d runs succeeded", s.name, succeededCount, runCount)
		isChecked := w.config.OutageDuration == 0 && runCount >= minCheckedRunCount
		if isChecked && succeededCount*maxRunsPerSuccess < runCount {
			w.addViolation(history.RuleLiveness, "script %q: %d of %d runs succeeded, expected at least one in %d",
				s.name, succeededCount, runCount, maxRunsPerSuccess)
		}
	}
}

// checkScriptsSucceed reports each script that does not succeed within recoveryTimeout. The faults must have ended.
func (w *workload) checkScriptsSucceed(ctx context.Context, scripts []*script) {
	var group sync.WaitGroup
	for index, s := range scripts {
		group.Go(func() {
			random := rand.New(rand.NewPCG(w.config.Seed, 50+uint64(index)))
			err := retryUntilSuccess(
				ctx,
				recoveryTimeout,
				func(ctx context.Context) error { return s.run(ctx, random) },
			)
			if err != nil {
				w.addViolation(history.RuleLiveness, "script %q without faults: %v", s.name, err)
			}
		})
	}
	group.Wait()
}
