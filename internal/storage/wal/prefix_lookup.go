package wal

import (
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A write looks up several prefixes in each of its logs. The lookups of all writes share one call for each owner.

// lookupLeadDivisor gives the part of the batch interval by which lookups precede the appends that depend on them.
const lookupLeadDivisor = 8

// lookupBatch is one RuleOutPrefixes call. Its other fields are valid once done is closed.
type lookupBatch struct {
	request seguepb.RuleOutPrefixesRequest
	timer   batchTimer
	done    chan struct{}

	// areAbsent is nil after an error.
	areAbsent       []bool
	isUnimplemented bool
}

// batchedLookup is the lookup at index of batch.
type batchedLookup struct {
	route *route
	batch *lookupBatch
	index int
}

// RuleOutRequests reports, for each lookup, whether FindRequest would return false. It makes one attempt, so false
// proves nothing. With precedesBatch, AppendInBatches follows, so the lookups wait until shortly before that batch.
func (c *Client) RuleOutRequests(ctx context.Context, lookups []*Request, precedesBatch bool) (areAbsent []bool) {
	key, batched := batchKey{interval: immediateInterval}, make([]batchedLookup, len(lookups))
	for index, lookup := range lookups {
		if index > 0 && lookup.Log == lookups[index-1].Log {
			batched[index].route = batched[index-1].route
			continue
		}
		batched[index].route = c.getLog(lookup.Log).route.Load()
		if interval := c.getBatchInterval(lookup.Log); precedesBatch && interval > key.interval {
			key = batchKey{interval: interval, leadTime: interval / lookupLeadDivisor}
		}
	}
	if slices.ContainsFunc(batched, func(lookup batchedLookup) bool { return lookup.route.lacksPrefixLookups.Load() }) {
		return c.ruleOutByEmptyAttempts(ctx, lookups, key)
	}
	c.addLookups(key, lookups, batched)
	areAbsent = make([]bool, len(lookups))
	for index, lookup := range batched {
		if !syncutil.IsClosed(lookup.batch.done) {
			select {
			case <-lookup.batch.done:
			case <-lookup.route.ctx.Done():
				continue
			case <-ctx.Done():
				return areAbsent
			}
		}
		if lookup.batch.isUnimplemented {
			lookup.route.lacksPrefixLookups.Store(true)
			return c.ruleOutByEmptyAttempts(ctx, lookups, batchKey{interval: immediateInterval})
		}
		areAbsent[index] = lookup.index < len(lookup.batch.areAbsent) && lookup.batch.areAbsent[lookup.index]
	}
	return areAbsent
}

// addLookups completes batched, which has the route of each lookup. It sets the address of key.
func (c *Client) addLookups(key batchKey, lookups []*Request, batched []batchedLookup) {
	c.batches.mutex.Lock()
	defer c.batches.mutex.Unlock()
	for index, lookup := range lookups {
		key.address = batched[index].route.address
		batch := c.batches.lookupsByKey[key]
		if batch == nil {
			batch = &lookupBatch{done: make(chan struct{})}
			ownerKey := key
			batch.timer = startBatchTimer(key, func() { c.sendLookups(ownerKey, batch) })
			c.batches.lookupsByKey[key] = batch
		}
		batched[index].batch, batched[index].index = batch, len(batch.request.Logs)
		batch.request.Logs = append(batch.request.Logs, lookup.Log)
		batch.request.Prefixes = append(batch.request.Prefixes, binary.LittleEndian.Uint64(lookup.ID[:]))
	}
	if key.leadTime > 0 {
		c.addArrivalLocked(&c.batches.lookupLoop)
	}
}

func (c *Client) sendLookups(key batchKey, batch *lookupBatch) {
	defer close(batch.done)
	c.batches.mutex.Lock()
	delete(c.batches.lookupsByKey, key)
	c.batches.mutex.Unlock()
	owner, err := c.connectOwner(key.address)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, controlTimeout)
	defer cancel()
	response, err := owner.RuleOutPrefixes(ctx, &batch.request)
	batch.areAbsent, batch.isUnimplemented = response.GetAreAbsent(), status.Code(err) == codes.Unimplemented
}

// RuleOutPrefixes implements seguepb.LogServer.
func (s *Server) RuleOutPrefixes(
	_ context.Context, request *seguepb.RuleOutPrefixesRequest,
) (*seguepb.RuleOutPrefixesResponse, error) {
	if len(request.Logs) != len(request.Prefixes) {
		return nil, status.Errorf(codes.InvalidArgument, "the request has %d logs and %d prefixes",
			len(request.Logs), len(request.Prefixes))
	}
	response, terms := &seguepb.RuleOutPrefixesResponse{AreAbsent: make([]bool, len(request.Logs))}, map[uint32]*term{}
	for index, log := range request.Logs {
		term, isKnown := terms[log]
		if !isKnown {
			term = s.findTerm(log)
			terms[log] = term
		}
		response.AreAbsent[index] = term != nil && term.lacksPrefix(request.Prefixes[index])
	}
	return response, nil
}

// lacksPrefix is false unless the term knows every request that a client may resend.
func (t *term) lacksPrefix(prefix uint64) bool {
	if !syncutil.IsClosed(t.active) || !syncutil.IsClosed(t.resendWindowComplete) {
		return false
	}
	var id chunk.RequestID
	binary.LittleEndian.PutUint64(id[:], prefix)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isLogged := t.requests.findRequest(id, true)
	return !isLogged && t.pending[id] == nil && t.pendingByPrefix[requestIDPrefix(id[:])] == nil &&
		t.isAdmittingLocked()
}
