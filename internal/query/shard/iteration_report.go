package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// An iterator also counts as running for pauseFactor times its longest pause, up to maxPauseFactor times the minimum.
	pauseFactor, maxPauseFactor = 2, 10
	maxReportedIterationCount   = 64
)

// FinishIteration records that the iterator with key has had its last page. Its view stays for a resend of that page.
func (v *View) FinishIteration(key IterationKey) {
	cache := v.replica.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entry := cache.findLocked(v.makeViewKey(key, false), v.GetShard().GetRange()); entry != nil {
		entry.isFinished = true
	}
}

// ListRunningIterations returns ReplicaReport.running_iterations of each replica that has any. No client reports that it has
// closed an iterator, so one that has not had its last page counts as running for minPause after each page.
func (c *ViewCache) ListRunningIterations(minPause time.Duration) map[*Replica]*seguepb.RunningIterations {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reports, now := map[*Replica]*seguepb.RunningIterations{}, time.Now()
	entries := slices.DeleteFunc(c.listEntriesLocked(), func(entry *retainedView) bool {
		return entry.key.isPin || entry.isFinished ||
			now.Sub(entry.useTime) > min(max(minPause, pauseFactor*entry.maxIdleTime), maxPauseFactor*minPause)
	})
	slices.SortFunc(entries, func(left, right *retainedView) int {
		return cmp.Or(left.startTime.Compare(right.startTime), cmp.Compare(left.key.ID, right.key.ID))
	})
	for _, entry := range entries {
		for _, open := range c.replicas[entry.key.collectionID] {
			if reports[open].GetIsTruncated() || !entry.containsShardOf(open) ||
				c.findLocked(entry.key, open.config.Shard.GetRange()) != entry {
				continue
			}
			report := cmp.Or(reports[open], &seguepb.RunningIterations{})
			if reports[open] = report; len(report.Views) == maxReportedIterationCount {
				report.IsTruncated = true
				continue
			}
			words := []uint64{
				entry.key.ID,
				entry.key.QueryHash,
				uint64(entry.Fingerprint),
				uint64(entry.OutputFingerprint),
			}
			report.Views = append(report.Views, &seguepb.RetainedView{
				Id: xxhash.Sum64(column.Cast[byte](words)), AgeMs: uint64(now.Sub(entry.startTime).Milliseconds()),
			})
		}
	}
	return reports
}
