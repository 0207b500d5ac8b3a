package query

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/scheduler"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

const (
	maxStrongReads = 16384
	// maxLightRowCount bounds the limit or the keys of a light read, and maxLightVectorBytes its query vectors.
	maxLightRowCount    = 256
	maxLightVectorBytes = 32 << 10
	// maxLightTermCount bounds the terms of its sparse queries or of its statistics.
	maxLightTermCount = 32
)

// admitRead submits r to the scheduler, starts its wait for the log, or queues its refusal.
func (c *component) admitRead(r *read, now time.Duration) (isRefused bool) {
	if err := readcodec.CheckSupport(r.request); err != nil {
		r.queueError(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "%v", err)
		return true
	}
	replicas := *c.replicas.Load()
	for _, shardID := range r.request.GetShardIds() {
		held := replicas[replicaKey{r.request.GetCollectionId(), shardID}]
		if held == nil || !held.canAnswer() {
			r.queueError(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "does not serve shard %d", shardID)
			return true
		}
		r.replicas = append(r.replicas, held)
	}
	if iteration := r.request.GetIteration(); iteration.GetIsAnnouncement() {
		// A load could replace the view while the request is queued.
		for _, held := range r.replicas {
			held.shard.AnnounceIteration(iteration.GetId(), r.deadline-now)
		}
	}
	r.resetTask()
	if r.request.GetStrong() && !r.hasAppliedReadIndexes() {
		return c.startStrongRead(r)
	}
	return !r.submitTask(now)
}

// submitTask queues the read's task, or else its refusal.
func (r *read) submitTask(now time.Duration) (isQueued bool) {
	if r.connection.component.scheduler.Submit(&r.task, now) {
		return true
	}
	r.queueError(seguepb.ReadError_READ_ERROR_OVERLOADED, "the collection's queue is full; retry after a backoff")
	return false
}

// runAfterWait submits a read that has waited on a goroutine of its own, and runs tasks there if a slot is free.
func (r *read) runAfterWait() {
	output, tasks := r.connection, r.connection.component.scheduler
	if now := tasks.ReadClock(); r.submitTask(now) {
		tasks.NewWorker(nil).RunInline(now)
	} else {
		output.Flush()
	}
}

func (r *read) resetTask() {
	r.task = scheduler.Task{
		Work: r, Output: r.connection.responder, CollectionID: r.request.GetCollectionId(), Deadline: r.deadline,
		Class: r.classifyRequest(),
	}
}

func (r *read) classifyRequest() scheduler.Class {
	switch {
	case !r.isLight():
		return scheduler.Scan
	case r.request.GetStrong():
		return scheduler.Strong
	}
	return scheduler.Light
}

// isLight reports whether the request is a small approximate or sparse search, a small key lookup or an unfiltered count.
func (r *read) isLight() bool {
	request := r.request
	if search := request.GetSearch(); search != nil {
		vectorBytes, termCount, isExact := 0, 0, false
		addSearch := func(added *seguepb.Search) {
			vectorBytes += len(added.GetVectors())
			isExact = isExact || added.GetExact() && len(added.GetSparseQueries()) == 0
			termCount += countSearchTerms(added)
		}
		addSearch(search)
		for _, sub := range request.GetSubSearches() {
			addSearch(sub.GetSearch())
		}
		isSmall := vectorBytes <= maxLightVectorBytes && termCount <= maxLightTermCount &&
			request.GetLimit() <= maxLightRowCount
		return isSmall && !isExact && search.GetEffort() != uint32(ivf.ReferenceEffort)
	}
	if request.GetFilter() == nil || len(r.replicas) == 0 {
		return request.GetCount() && len(request.GetTermStatistics().GetTerms()) <= maxLightTermCount
	}
	keys, _, hasKeys := filter.SplitKeys(r.replicas[0].schema, request.GetFilter())
	return hasKeys && keys.Len() <= maxLightRowCount
}

// hasAppliedReadIndexes reports whether every replica has applied a read index that the proxy has supplied.
func (r *read) hasAppliedReadIndexes() bool {
	return len(r.request.GetReadIndexes()) > 0 && !slices.ContainsFunc(r.replicas, func(held *replica) bool {
		end := r.getSuppliedReadIndex(held.selector.Log)
		return end == 0 || held.shard.GetEndSequence() < end
	})
}

// getSuppliedReadIndex returns 0 if the proxy has none for log.
func (r *read) getSuppliedReadIndex(log uint32) uint64 {
	if ends := r.request.GetReadIndexes(); int(log) < len(ends) {
		return ends[log]
	}
	return 0
}

func (c *component) startStrongRead(r *read) (isRefused bool) {
	if c.strongReadCount.Add(1) > maxStrongReads {
		c.strongReadCount.Add(-1)
		r.queueError(seguepb.ReadError_READ_ERROR_OVERLOADED, "has %d waiting strong reads", maxStrongReads)
		return true
	}
	c.scheduler.StartJob(func() {
		defer c.strongReadCount.Add(-1)
		startTime, output := c.scheduler.ReadClock(), r.connection.responder
		if err := c.waitForReadIndexes(r); err != nil {
			r.queueError(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "wait for the read index: %v", err)
			output.Flush()
			return
		}
		r.readIndexWait = c.scheduler.ReadClock() - startTime
		r.runAfterWait()
	})
	return false
}

// waitForReadIndexes returns when the replicas hold every write acknowledged before the read arrived.
func (c *component) waitForReadIndexes(r *read) error {
	ctx, cancel := context.WithTimeout(r.Context, r.deadline-c.scheduler.ReadClock())
	defer cancel()
	ends := map[uint32]uint64{}
	for _, held := range r.replicas {
		log := held.selector.Log
		if end := r.getSuppliedReadIndex(log); end != 0 {
			c.env.Log.AnnounceEnd(log, end)
			ends[log] = end
		} else if ends[log] == 0 {
			end, err := c.env.Log.ReadIndex(ctx, log)
			if err != nil {
				return err
			}
			ends[log] = end
		}
		if err := held.shard.WaitForSequence(ctx, ends[log]); err != nil {
			return err
		}
	}
	return nil
}
