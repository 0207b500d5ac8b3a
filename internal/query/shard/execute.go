package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// MaxResponseBytes bounds the values in one response.
const MaxResponseBytes = 100 << 20

const maxPrefetchedHits = 128

// errInvalidRequest marks a request that no replica can answer.
var errInvalidRequest = errors.New("invalid read request")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errInvalidRequest, fmt.Sprintf(format, arguments...))
}

// Execute answers request from views, which are acquired views of different shards of one
// collection. It ignores the request's shard IDs, consistency and timeout, which are the caller's.
// A failure is reported in the response. The response does not alias the views' files.
func Execute(ctx context.Context, views []*View, request *seguepb.ReadRequest) (response *seguepb.ReadResponse) {
	// The capacity keeps the slice on the stack for the usual shard counts.
	files := make([]*filecache.Group, 0, 32)
	for _, view := range views {
		files = append(files, view.replica.files)
	}
	err := filecache.RunGuarded(func() error {
		if request.GetIteration() != nil {
			response = executeIteration(ctx, views, request)
		} else {
			response = executeOnViews(ctx, views, request)
		}
		return nil
	}, files...)
	if err != nil {
		return newErrorResponse(request, err)
	}
	return response
}

func executeOnViews(ctx context.Context, views []*View, request *seguepb.ReadRequest) *seguepb.ReadResponse {
	e := executorPool.Get().(*executor)
	e.views, e.request = views, request
	response := responsePool.Get().(*seguepb.ReadResponse)
	e.response, response.RequestId = response, request.GetRequestId()
	if err := e.execute(ctx); err != nil {
		response = newErrorResponse(request, err)
	}
	e.reset()
	executorPool.Put(e)
	return response
}

func newErrorResponse(request *seguepb.ReadRequest, err error) *seguepb.ReadResponse {
	code := seguepb.ReadError_READ_ERROR_UNAVAILABLE
	if errors.Is(err, errInvalidRequest) || errors.Is(err, filter.ErrInvalidExpression) {
		code = seguepb.ReadError_READ_ERROR_INVALID
	}
	return &seguepb.ReadResponse{RequestId: request.GetRequestId(), Error: code, ErrorMessage: err.Error()}
}

var executorPool = sync.Pool{New: func() any {
	e := &executor{}
	e.compareHits = e.compareKeys
	return e
}}

// executor holds the state of one request, and keeps its scratch memory for the next.
type executor struct {
	views    []*View
	request  *seguepb.ReadRequest
	response *seguepb.ReadResponse
	schema   *seguepb.Schema
	program  *filter.Program

	// sources has the parts with live rows. Those of view i end at sourceEnds[i].
	sources    []source
	sourceEnds []int
	// outputs lists the column indexes of the response, the primary key first.
	outputs []int
	// hits is the rows of the response. A Source is an index into sources.
	hits    []ivf.Hit
	targets []filter.IndexTarget

	query         ivf.Query
	vectorSources []ivf.Source
	// compareHits is compareKeys as a function value, which is allocated once.
	compareHits func(left, right ivf.Hit) int
}

func (e *executor) reset() {
	for index := range e.sources {
		e.sources[index].reset()
	}
	clear(e.targets)
	clear(e.vectorSources)
	if cap(e.hits) > maxPooledRows {
		e.hits = nil
	}
	*e = executor{
		sources: e.sources[:0], sourceEnds: e.sourceEnds[:0], outputs: e.outputs[:0], hits: e.hits[:0],
		targets: e.targets[:0], vectorSources: e.vectorSources[:0], compareHits: e.compareHits,
	}
}

// compareKeys implements ivf.Query.CompareTies. A row whose segment has left the manifest has no key, and loses.
func (e *executor) compareKeys(left, right ivf.Hit) int {
	leftPart, leftRow := e.locateHit(left)
	if leftPart == nil {
		return 1
	}
	rightPart, rightRow := e.locateHit(right)
	return column.CompareKeys(leftPart.getKeys(), leftRow, rightPart.getKeys(), rightRow)
}

func (e *executor) locateHit(hit ivf.Hit) (*part, int) {
	part, row := e.sources[hit.Source].locateRow(hit.Row)
	return part, int(row)
}

func (e *executor) getValue(hit ivf.Hit, columnIndex int) []byte {
	part, row := e.locateHit(hit)
	return part.getValue(columnIndex, row)
}

func (e *executor) execute(ctx context.Context) (err error) {
	if len(e.views) == 0 {
		return newInvalidError("the request names no shard")
	}
	if e.request.GetCount() && e.request.GetSearch() != nil {
		return newInvalidError("count and search are both set")
	}
	e.schema = e.views[0].replica.config.Schema
	if err := errors.Join(e.listRanges(), e.listOutputs()); err != nil {
		return err
	}
	keys, remainder, hasKeys := filter.SplitKeys(e.schema, e.request.GetFilter())
	if e.program, err = filter.Compile(e.schema, remainder); err != nil {
		return err
	}
	e.bindSources(hasKeys)
	if hasKeys {
		e.findKeys(&keys)
	} else {
		e.targets = e.program.AppendIndexTargets(e.targets)
		for _, target := range e.targets {
			e.requestIndex(target)
		}
		e.planSelections()
	}

	switch {
	case e.request.GetCount():
		return e.executeCount(ctx, hasKeys)
	case e.request.GetSearch() != nil:
		err = e.executeSearch(ctx, hasKeys)
	case hasKeys:
		e.truncateHits()
	default:
		err = e.executeQuery(ctx)
	}
	if err != nil {
		return err
	}
	return e.copyOutputs()
}

func (e *executor) listRanges() error {
	for _, view := range e.views {
		shard := view.replica.config.Shard
		if slices.ContainsFunc(e.response.Ranges, func(other *seguepb.HashRange) bool { return schema.OverlapsRange(other, shard.GetRange()) }) {
			return newInvalidError("the hash range of shard %d overlaps another shard of the request", shard.GetId())
		}
		e.response.Ranges = append(e.response.Ranges, shard.GetRange())
	}
	return nil
}

func (e *executor) listOutputs() error {
	e.outputs = append(e.outputs, 0)
	for _, fieldID := range e.request.GetOutputFieldIds() {
		index := filter.GetColumnIndex(e.schema, fieldID)
		if index < 0 {
			return newInvalidError("output field %d does not exist", fieldID)
		}
		if !slices.Contains(e.outputs, index) {
			e.outputs = append(e.outputs, index)
		}
	}
	return nil
}

// findMergedIndex returns the merged index of view that can serve the request, or nil.
func (e *executor) findMergedIndex(view *View, hasKeys bool) *boundIndex {
	search, columns := e.request.GetSearch(), e.program.GetColumns()
	if search == nil || search.GetExact() || hasKeys {
		return nil
	}
	view.replica.merger.recordUse(columns)
	merged := view.findMergedIndex(filter.GetColumnIndex(e.schema, search.GetFieldId()))
	if merged == nil || columns&^merged.copiedColumns != 0 {
		return nil
	}
	return merged
}

func (e *executor) addSource(rowCount, liveRowCount int, hasKeys bool) *source {
	// Reslicing keeps the scratch memory of an earlier request.
	e.sources = slices.Grow(e.sources, 1)[:len(e.sources)+1]
	bound := &e.sources[len(e.sources)-1]
	bound.rowCount, bound.liveRowCount, bound.hasKeys, bound.hasRows, bound.estimate = rowCount, liveRowCount, hasKeys, hasKeys, -1
	return bound
}

func (e *executor) bindSources(hasKeys bool) {
	for _, view := range e.views {
		merged, mergedRowCount := e.findMergedIndex(view, hasKeys), 0
		for index := range view.parts {
			part := &view.parts[index]
			if liveRowCount := part.countLiveRows(); merged != nil && merged.isMember[index] {
				mergedRowCount += liveRowCount
			} else if liveRowCount > 0 {
				bound := e.addSource(part.rowCount, liveRowCount, hasKeys)
				bound.part = part
				bound.selection.Bind(e.program, &part.table, part.rowCount)
			}
		}
		if mergedRowCount > 0 {
			bound := e.addSource(merged.source.RowCount, mergedRowCount, hasKeys)
			bound.merged, bound.origins, bound.parts = merged, merged.index.Origins(), view.parts
			bound.selection.Bind(e.program, &merged.table, bound.rowCount)
		}
		e.sourceEnds = append(e.sourceEnds, len(e.sources))
	}
}

// planSelections searches the scalar indexes of all sources in turns, which overlaps their cache misses.
func (e *executor) planSelections() {
	for isPending := e.program != nil; isPending; {
		isPending = false
		for index := range e.sources {
			isPending = e.sources[index].selection.AdvancePlan() || isPending
		}
	}
}

func (e *executor) requestIndex(target filter.IndexTarget) {
	for _, view := range e.views {
		view.replica.indexer.recordUse(view, target)
	}
}

// findKeys sets hits to the matching rows of keys, in the order of keys.
func (e *executor) findKeys(keys *column.Column) {
	for keyRow := range keys.Len() {
		key := keys.Bytes(keyRow)
		shardHash := schema.HashKey(key)
		view := slices.IndexFunc(e.response.Ranges, func(hashRange *seguepb.HashRange) bool { return schema.ContainsHash(hashRange, shardHash) })
		if view < 0 {
			continue
		}
		first, hash := 0, keyindex.HashKey(key)
		if view > 0 {
			first = e.sourceEnds[view-1]
		}
		for index := first; index < e.sourceEnds[view]; index++ {
			if row := e.sources[index].part.findLiveRow(key, hash); row >= 0 {
				if e.sources[index].selection.Matches(uint32(row)) {
					e.hits = append(e.hits, ivf.Hit{Source: uint32(index), Row: uint32(row)})
				}
				break
			}
		}
	}
}

func (e *executor) executeCount(ctx context.Context, hasKeys bool) error {
	if hasKeys {
		e.response.Count = uint64(len(e.hits))
		return nil
	}
	var scratch []uint32
	for index := range e.sources {
		if e.program == nil {
			e.response.Count += uint64(e.sources[index].liveRowCount)
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		// One buffer serves every source.
		scratch = e.sources[index].appendLiveRows(slices.Grow(scratch[:0], e.sources[index].selection.EstimateCount()))
		e.response.Count += uint64(len(scratch))
	}
	return nil
}

func newTooLargeError(rowCount int) error {
	return newInvalidError("the result of %d rows exceeds the limit of %d bytes; lower the limit or select fewer output fields", rowCount, MaxResponseBytes)
}

// copyOutputs copies the output fields of hits into the response.
func (e *executor) copyOutputs() error {
	totalBytes := 0
	for output, index := range e.outputs {
		layout := &e.views[0].getUnflushedPart().table.Columns[index]
		values := column.Column{FieldID: layout.FieldID, Width: layout.Width}
		size := len(e.hits) * values.Width
		for _, hit := range e.hits[:min(len(e.hits), maxPrefetchedHits)] {
			value := e.getValue(hit, index)
			simd.Prefetch(value[:min(len(value), 1)])
		}
		if values.Width == 0 {
			for _, hit := range e.hits {
				size += len(e.getValue(hit, index))
			}
			values.Offsets = make([]uint32, 0, len(e.hits)+1)
		}
		if totalBytes += size + 4*cap(values.Offsets); totalBytes > MaxResponseBytes {
			return newTooLargeError(len(e.hits))
		}
		if e.response.Columns = slices.Grow(e.response.Columns, 1)[:output+1]; e.response.Columns[output] == nil {
			e.response.Columns[output] = &seguepb.ColumnData{}
		}
		data := e.response.Columns[output]
		values.Data = slices.Grow(data.Data[:0], size)
		for _, hit := range e.hits {
			part, row := e.locateHit(hit)
			part.copyValue(&values, index, row)
		}
		data.FieldId, data.Width, data.Data, data.Offsets, data.Nulls = values.FieldID, uint32(values.Width), values.Data, values.Offsets, values.Nulls
	}
	return nil
}
