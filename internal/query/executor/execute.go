// Package executor answers reads from the views of a node's replicas. A read has three stages: it binds the sources
// that can hold its rows, selects the hits, and copies their output fields. Its loops yield through package preempt.
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// errInvalidRequest marks a request that no replica can answer.
var errInvalidRequest = errors.New("invalid read request")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errInvalidRequest, fmt.Sprintf(format, arguments...))
}

// Execute answers request from views, which are acquired views of different shards of one
// collection. It ignores the request's shard IDs, consistency and timeout, which are the caller's.
// A failure is reported in the response. The response does not alias the views' files.
func Execute(ctx context.Context, views []*shard.View, request *seguepb.ReadRequest) (response *seguepb.ReadResponse) {
	// The capacity keeps the slice on the stack for the usual shard counts.
	files := make([]*filecache.Group, 0, 32)
	for _, view := range views {
		files = append(files, view.GetFiles())
	}
	err := filecache.RunGuarded(func() error {
		switch {
		case request.GetIteration() != nil && !request.GetIteration().GetIsAnnouncement():
			response = executeIteration(ctx, views, request)
		case request.GetViewPin() != nil:
			response = executePinned(ctx, views, request)
		default:
			response = executeOnViews(ctx, views, views, request)
		}
		return nil
	}, files...)
	if err != nil {
		return newErrorResponse(request, err)
	}
	return response
}

// executeOnViews reads views. The current views of the same shards record the filter's use.
func executeOnViews(
	ctx context.Context,
	views, current []*shard.View,
	request *seguepb.ReadRequest,
) *seguepb.ReadResponse {
	e := executorPool.Get().(*executor)
	response, err := e.attemptRequest(ctx, views, current, request)
	if errors.Is(err, errEvicted) {
		e.residency.isDisabled = true
		response, err = e.attemptRequest(ctx, views, current, request)
	}
	executorPool.Put(e)
	if err != nil {
		return newErrorResponse(request, err)
	}
	return response
}

// attemptRequest leaves e reset.
func (e *executor) attemptRequest(
	ctx context.Context, views, current []*shard.View, request *seguepb.ReadRequest,
) (*seguepb.ReadResponse, error) {
	e.views, e.request, e.checkpoint = views, request, preempt.NewCheckpoint(ctx)
	if len(current) > 0 {
		e.binding = nodeindex.GetBinding(current[0])
	}
	response := responsePool.Get().(*seguepb.ReadResponse)
	e.response, response.RequestId = response, request.GetRequestId()
	err := e.execute(ctx)
	e.reset()
	return response, err
}

func newErrorResponse(request *seguepb.ReadRequest, err error) *seguepb.ReadResponse {
	code := seguepb.ReadError_READ_ERROR_UNAVAILABLE
	if errors.Is(err, errInvalidRequest) || errors.Is(err, filter.ErrInvalidExpression) {
		code = seguepb.ReadError_READ_ERROR_INVALID
	}
	return &seguepb.ReadResponse{RequestId: request.GetRequestId(), Error: code, ErrorMessage: err.Error()}
}

var executorPool = sync.Pool{New: func() any {
	e := &executor{partSources: map[*shard.Part]int{}}
	e.compareHits = e.compareTies
	return e
}}

// executor holds the state of one request, and keeps its scratch memory for the next.
type executor struct {
	views    []*shard.View
	request  *seguepb.ReadRequest
	response *seguepb.ReadResponse
	// subSearchCount is the number of sub-searches of the request that has started this one, or 0.
	subSearchCount int
	// schema is the earliest of the views.
	schema  *seguepb.Schema
	program *filter.Program
	// binding records the use of indexes.
	binding *nodeindex.Binding
	// After the checkpoint has stopped, the results of each stage are incomplete.
	checkpoint preempt.Checkpoint

	// sources has the parts and the merged indexes that can hold matching rows.
	sources []source
	// partSources holds, for a request with keys, the index in sources of each part that has one of them.
	partSources map[*shard.Part]int
	// outputs lists the column indexes of the response, the primary key first.
	outputs []int
	// columns is parallel to outputs.
	columns []column.Column
	// hits is the rows of the response. A Source is an index into sources.
	hits    []ivf.Hit
	targets []filter.IndexTarget

	query         ivf.Query
	vectorSources []ivf.Source
	// readLog has the vectors, codes and keys that a search has read.
	readLog   filecache.ReadLog
	residency residency
	cold      coldReader
	// compareHits is compareTies as a function value, which is allocated once.
	compareHits func(left, right ivf.Hit) int
}

func (e *executor) reset() {
	for index := range e.sources {
		e.sources[index].reset()
	}
	clear(e.partSources)
	clear(e.columns)
	clear(e.targets)
	clear(e.vectorSources)
	if cap(e.hits) > maxPooledRows {
		e.hits = nil
	}
	e.cold.reset()
	*e = executor{
		cold:    e.cold,
		sources: e.sources[:0], partSources: e.partSources, outputs: e.outputs[:0], hits: e.hits[:0],
		columns: e.columns[:0], targets: e.targets[:0], vectorSources: e.vectorSources[:0], compareHits: e.compareHits,
	}
}

// compareTies implements ivf.Query.CompareTies.
func (e *executor) compareTies(left, right ivf.Hit) int {
	if e.residency.skipsRecording {
		return e.compareKeys(left, right)
	}
	for _, hit := range []ivf.Hit{left, right} {
		if part, row := e.locateHit(hit); part != nil {
			part.RecordKey(&e.readLog, row, &e.checkpoint)
		}
	}
	return e.compareKeys(left, right)
}

// compareKeys orders two rows by key. A row whose segment has left the manifest has no key, and loses.
func (e *executor) compareKeys(left, right ivf.Hit) int {
	leftPart, leftRow := e.locateHit(left)
	if leftPart == nil {
		return 1
	}
	rightPart, rightRow := e.locateHit(right)
	return column.CompareKeys(leftPart.GetKeys(), leftRow, rightPart.GetKeys(), rightRow)
}

func (e *executor) locateHit(hit ivf.Hit) (*shard.Part, int) {
	part, row := e.sources[hit.Source].locateRow(hit.Row)
	return part, int(row)
}

func (e *executor) execute(ctx context.Context) (err error) {
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(e.views) == 0 {
		return newInvalidError("the request names no shard")
	}
	if e.request.GetCount() && e.request.GetSearch() != nil {
		return newInvalidError("count and search are both set")
	}
	e.schema = slices.MinFunc(e.views, func(left, right *shard.View) int {
		return cmp.Compare(left.GetSchema().GetEpoch(), right.GetSchema().GetEpoch())
	}).GetSchema()
	if err := errors.Join(e.listRanges(), e.listOutputs()); err != nil {
		return err
	}
	if len(e.request.GetSubSearches()) > 0 {
		return e.executeCompound(ctx)
	}
	keys, remainder, hasKeys := filter.SplitKeys(e.schema, e.request.GetFilter())
	if hasKeys && slices.ContainsFunc(e.views, func(view *shard.View) bool { return !view.CanFindRows() }) {
		remainder, hasKeys = e.request.GetFilter(), false
	}
	if e.program, err = filter.Compile(e.schema, remainder); err != nil {
		return err
	}
	e.findResidentColumns()
	e.startColdReads(ctx)
	if hasKeys {
		e.bindKeys(&keys)
	} else {
		e.bindSources()
	}

	switch {
	case e.request.GetCount() && e.request.GetSampleSize() > 0 && e.request.GetFilter() == nil:
		e.executeCount(false)
		e.sampleRows()
	case e.request.GetCount():
		if e.executeCount(hasKeys); e.request.GetTermStatistics() != nil {
			err = e.computeTermStatistics()
		}
		return cmp.Or(err, e.checkpoint.Err(), e.residency.checkSelection())
	case e.request.GetSearch() != nil:
		err = e.executeSearch(hasKeys)
	case hasKeys:
		e.truncateHits()
	default:
		err = e.executeQuery()
	}
	if err := cmp.Or(e.residency.checkSelection(), err, e.checkpoint.Err()); err != nil {
		return err
	}
	return e.copyOutputs(ctx)
}

func (e *executor) listRanges() error {
	for _, view := range e.views {
		hashRange := view.GetShard().GetRange()
		if slices.ContainsFunc(
			e.response.Ranges,
			func(other *seguepb.HashRange) bool { return schema.OverlapsRange(other, hashRange) },
		) {
			return newInvalidError(
				"the hash range of shard %d overlaps another shard of the request",
				view.GetShard().GetId(),
			)
		}
		e.response.Ranges = append(e.response.Ranges, hashRange)
	}
	return nil
}

func (e *executor) listOutputs() (err error) {
	e.outputs, err = appendOutputs(e.outputs, e.schema, e.request.GetOutputFieldIds())
	return err
}

// appendOutputs appends the distinct column indexes of the primary key and of fieldIDs.
func appendOutputs(outputs []int, collectionSchema *seguepb.Schema, fieldIDs []uint32) ([]int, error) {
	outputs = append(outputs, 0)
	for _, fieldID := range fieldIDs {
		index := filter.GetColumnIndex(collectionSchema, fieldID)
		if index < 0 {
			return nil, newInvalidError("output field %d does not exist", fieldID)
		}
		if !slices.Contains(outputs, index) {
			outputs = append(outputs, index)
		}
	}
	return outputs, nil
}

func (e *executor) executeCount(hasKeys bool) {
	if hasKeys {
		e.response.Count = uint64(len(e.hits))
		return
	}
	var scratch []uint32
	for index := range e.sources {
		if e.program == nil {
			e.response.Count += uint64(e.sources[index].liveRowCount)
			continue
		}
		if e.checkpoint.ShouldStop(time.Duration(e.sources[index].rowCount)) {
			return
		}
		// One buffer serves every source.
		scratch = e.sources[index].appendLiveRows(slices.Grow(scratch[:0], e.sources[index].selection.EstimateCount()))
		e.response.Count += uint64(len(scratch))
	}
}
