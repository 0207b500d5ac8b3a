package executor

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

func (e *executor) addSource(table *filter.Table, rowCount int) *source {
	// Reslicing keeps the scratch memory of an earlier request.
	e.sources = slices.Grow(e.sources, 1)[:len(e.sources)+1]
	added := &e.sources[len(e.sources)-1]
	added.executor, added.rowCount, added.estimate = e, rowCount, -1
	added.selection.Bind(e.program, table, rowCount, &e.checkpoint)
	if !e.residency.skipsRecording {
		added.selection.RecordReads()
	}
	return added
}

func (e *executor) addPart(part *shard.Part) *source {
	added := e.addSource(&part.Table, part.RowCount)
	added.part, added.liveRowCount = part, part.CountLiveRows()
	added.hasDeadRows = added.liveRowCount < added.rowCount
	return added
}

// addMerged binds the members of a merged index that are in view. The views of a shard group share the source.
func (e *executor) addMerged(view *shard.View, bound *nodeindex.BoundIndex) {
	var merged *source
	for index := range e.sources {
		if e.sources[index].merged == bound.Merged {
			merged = &e.sources[index]
		}
	}
	for _, member := range bound.Parts {
		part := &view.Parts[member.PartIndex]
		if part.CountLiveRows() == 0 {
			continue
		}
		if merged == nil {
			merged = e.addSource(&bound.Table, bound.Source.RowCount)
			merged.merged, merged.origins = bound.Merged, bound.Source.Index.Origins()
			merged.memberParts = slices.Grow(merged.memberParts, len(bound.Source.Members))[:len(bound.Source.Members)]
		}
		merged.memberParts[member.MemberIndex] = part
		merged.liveRowCount += bound.EstimateLiveRows(member.MemberIndex, part)
	}
}

// bindSources adds each live row of the views to one source.
func (e *executor) bindSources() {
	columnIndex, filteredColumns := -1, filter.ColumnSet(0)
	if search := e.request.GetSearch(); search != nil && !search.GetExact() {
		columnIndex, filteredColumns = filter.GetColumnIndex(e.schema, search.GetFieldId()), e.program.GetColumns()
	}
	for _, view := range e.views {
		field := nodeindex.GetBinding(view).FindField(columnIndex, filteredColumns)
		for index := range view.Parts {
			if part := &view.Parts[index]; (field == nil || !field.IsMerged[index]) && part.CountLiveRows() > 0 {
				e.addPart(part)
			}
		}
		for index := 0; field != nil && index < len(field.Indexes); index++ {
			e.addMerged(view, &field.Indexes[index])
		}
	}
	for index := range e.sources {
		bound := &e.sources[index]
		bound.hasDeadRows, bound.liveRowCount = bound.liveRowCount < bound.rowCount, max(bound.liveRowCount, 1)
	}
	if e.program != nil {
		e.targets = e.program.AppendIndexTargets(e.targets)
		e.binding.RecordUse(e.targets, filteredColumns)
	}
}

// bindKeys adds the parts that hold keys, and sets hits to their matching rows, in the order of keys.
func (e *executor) bindKeys(keys *column.Column) {
	indexedViews := e.views
	if slices.ContainsFunc(e.views, (*shard.View).LacksKeyIndex) {
		indexedViews = make([]*shard.View, len(e.views))
		for index, view := range e.views {
			indexedViews[index] = view.IndexKeys(keys, &e.checkpoint)
		}
	}
	for keyRow := 0; keyRow < keys.Len() && !e.checkpoint.ShouldStop(500*time.Nanosecond); keyRow++ {
		key := keys.Bytes(keyRow)
		hash := schema.HashKey(key)
		viewIndex := slices.IndexFunc(e.response.Ranges, func(hashRange *seguepb.HashRange) bool {
			return schema.ContainsHash(hashRange, hash)
		})
		if viewIndex < 0 {
			continue
		}
		partIndex, row := indexedViews[viewIndex].FindRow(key)
		if partIndex < 0 {
			continue
		}
		part := &e.views[viewIndex].Parts[partIndex]
		sourceIndex, isBound := e.partSources[part]
		if !isBound {
			sourceIndex = len(e.sources)
			e.partSources[part] = sourceIndex
			added := e.addPart(part)
			added.hasKeys, added.hasRows = true, true
		}
		if e.sources[sourceIndex].selection.Matches(row) {
			e.hits = append(e.hits, ivf.Hit{Source: uint32(sourceIndex), Row: row})
		}
	}
	e.verifyReads()
}

// verifyReads fails the request if a value by which it has accepted or rejected a row is damaged.
func (e *executor) verifyReads() {
	for index := range e.sources {
		e.sources[index].selection.VerifyReads()
	}
}

// RecordRead implements ivf.ReadRecorder.
func (s *source) RecordRead(row uint32, data []byte) {
	if part, _ := s.locateRow(row); part != nil {
		part.RecordRead(&s.executor.readLog, data, &s.executor.checkpoint)
	}
}
