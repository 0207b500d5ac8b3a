package milvusapi

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// A query node limits its own answer, which also has the rows before the offset and the whole dynamic field. If it
// refuses a read whose result is smaller than that, the read is repeated in parts, which read one view.

// partDivisor reduces the row count of a part that is still too large.
const partDivisor = 4

var errResultTooLarge = newInvalidError(
	"the result exceeds the limit of %d bytes; lower limit or name fewer output_fields", MaxResultBytes)

// isAnswerTooLarge recognizes the refusal of a query node of any release, which has no code of its own.
func isAnswerTooLarge(err error) bool {
	return errors.Is(err, ErrInvalid) && strings.Contains(err.Error(), "rows exceeds the limit of")
}

// queryPart lowers options.Limit until the query nodes can answer.
func (s *Server) queryPart(ctx context.Context, collection *Collection, options *ReadOptions) (column.Batch, error) {
	for {
		rows, err := s.backend.Query(ctx, collection, *options)
		if !isAnswerTooLarge(err) || options.Limit == 1 {
			return rows, err
		}
		options.Limit = max(options.Limit/partDivisor, 1)
	}
}

// queryRows is DataBackend.Query, but may omit the dynamic keys that output does not select.
func (s *Server) queryRows(
	ctx context.Context, collection *Collection, options ReadOptions, output *projection,
) (column.Batch, error) {
	rows, err := s.backend.Query(ctx, collection, options)
	if !isAnswerTooLarge(err) || options.Offset == 0 && !output.selectsKeys {
		return rows, err
	}
	return runPinned(func(pin *ViewPin) (column.Batch, error) {
		options.Pin = pin
		return s.queryInParts(ctx, collection, options, output)
	})
}

func (s *Server) queryInParts(
	ctx context.Context, collection *Collection, options ReadOptions, output *projection,
) (column.Batch, error) {
	next := options
	next.Offset = 0
	continueAfter := func(part column.Batch) {
		lastKey := part.Keys().Bytes(part.Len() - 1)
		next.Filter = filter.And(
			options.Filter,
			filter.MatchGreater(schema.FindPrimaryKey(getSchema(collection)), lastKey),
		)
	}
	rows := output.newBatch(collection)
	if options.Offset > 0 {
		lastSkipped := options
		lastSkipped.Offset, lastSkipped.Limit, lastSkipped.OutputFieldIDs = options.Offset-1, 1, nil
		part, err := s.backend.Query(ctx, collection, lastSkipped)
		if err != nil || part.Len() == 0 {
			return rows, err
		}
		continueAfter(part)
	}
	for {
		next.Limit = min(next.Limit, options.Limit-rows.Len())
		part, err := s.queryPart(ctx, collection, &next)
		if err == nil {
			err = output.appendPart(ctx, rows, part)
		}
		if err != nil || part.Len() < next.Limit || rows.Len() == options.Limit {
			return rows, err
		}
		continueAfter(part)
	}
}

// searchRows is searchAtOffset, but may omit the dynamic keys that the plan does not select.
func (s *Server) searchRows(ctx context.Context, plan *searchPlan, maxDepth int) (SearchResult, error) {
	result, err := searchAtOffset(ctx, s.backend, plan.collection, &plan.search, maxDepth)
	if !isAnswerTooLarge(err) || plan.search.Offset == 0 && !plan.output.selectsKeys {
		return result, err
	}
	return runPinned(func(pin *ViewPin) (SearchResult, error) {
		plan.search.Pin = pin
		keySearch := plan.search
		keySearch.OutputFieldIDs = nil
		result, err := searchAtOffset(ctx, s.backend, plan.collection, &keySearch, maxDepth)
		if err == nil {
			result.Rows, err = s.readHitRows(ctx, plan, result)
		}
		return result, err
	})
}

// readHitRows returns the output fields of hits. It searches among their keys, instead of querying them, so that it
// notices a row that no longer has the distance of its hit if the pin is ignored.
func (s *Server) readHitRows(ctx context.Context, plan *searchPlan, hits SearchResult) (column.Batch, error) {
	rows, keyField := plan.output.newBatch(plan.collection), schema.FindPrimaryKey(getSchema(plan.collection))
	hitRows := listRowIndexes(hits.Rows.Len())
	partRowCount, endRow := plan.search.Limit, 0
	for query, hitCount := range hits.HitCounts {
		endRow += int(hitCount)
		for rows.Len() < endRow {
			firstRow := rows.Len()
			keys := hits.Rows.Keys().Select(hitRows[firstRow:min(firstRow+partRowCount, endRow)])
			search := plan.search
			search.selectQuery(query)
			search.Filter = filter.And(filter.MatchValues(keyField, &keys), search.Filter)
			search.Offset, search.Limit, search.Exact = 0, keys.Len(), true
			part, err := s.backend.Search(ctx, plan.collection, &search)
			if isAnswerTooLarge(err) && keys.Len() > 1 {
				partRowCount = max(keys.Len()/partDivisor, 1)
				continue
			}
			if err == nil {
				part.Rows, err = orderLikeHits(part, &keys, hits.Distances[firstRow:])
			}
			if err == nil {
				err = plan.output.appendPart(ctx, rows, part.Rows)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// orderLikeHits returns the rows of part in the order of keys, or ErrViewChanged unless each has its distance.
func orderLikeHits(part SearchResult, keys *column.Column, distances []float32) (column.Batch, error) {
	// Two nodes can round one distance differently.
	const tolerance = 1e-4
	rows, err := findKeyRows(part.Rows, keys)
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		expected := float64(distances[index])
		if math.Abs(float64(part.Distances[row])-expected) > tolerance*max(math.Abs(expected), 1) {
			return nil, ErrViewChanged
		}
	}
	return part.Rows.Select(rows), nil
}

// queryKeys returns the output fields of the rows with keys, in their order. pin must have found these rows.
func (s *Server) queryKeys(
	ctx context.Context, plan *searchPlan, keys *column.Column, pin *ViewPin,
) (column.Batch, error) {
	rows, keyField := plan.output.newBatch(plan.collection), schema.FindPrimaryKey(getSchema(plan.collection))
	keyRows, partRowCount := listRowIndexes(keys.Len()), maxWindowRows
	for rows.Len() < keys.Len() {
		partKeys := keys.Select(keyRows[rows.Len():min(rows.Len()+partRowCount, keys.Len())])
		part, err := s.backend.Query(ctx, plan.collection, ReadOptions{
			Filter: filter.MatchValues(keyField, &partKeys), OutputFieldIDs: plan.output.listFieldIDs(),
			Limit: partKeys.Len(), Pin: pin,
		})
		if isAnswerTooLarge(err) && partKeys.Len() > 1 {
			partRowCount = max(partKeys.Len()/partDivisor, 1)
			continue
		}
		if err != nil {
			return nil, err
		}
		partRows, err := findKeyRows(part, &partKeys)
		if err != nil {
			return nil, err
		}
		// A key can be a hit of many query vectors, so its values are selected and counted before they are repeated.
		totalBytes := 0
		for index := range rows {
			values := plan.output.selectValues(part.Find(rows[index].FieldID))
			for _, row := range partRows {
				rows[index].AppendRow(values, int(row))
				if err := checkResultBytes(totalBytes+len(rows[index].Data), rows[index].Len()); err != nil {
					return nil, err
				}
			}
			totalBytes += len(rows[index].Data)
		}
		if err := findReservation(ctx).ReserveResponse(totalBytes); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// findKeyRows returns the row of part with each of keys, or ErrViewChanged if one has none.
func findKeyRows(part column.Batch, keys *column.Column) ([]uint32, error) {
	rowByKey := make(map[string]uint32, part.Len())
	for row := range part.Len() {
		rowByKey[string(part.Keys().Bytes(row))] = uint32(row)
	}
	rows := make([]uint32, keys.Len())
	for index := range rows {
		row, isFound := rowByKey[string(keys.Bytes(index))]
		if !isFound {
			return nil, ErrViewChanged
		}
		rows[index] = row
	}
	return rows, nil
}

// newBatch returns the empty columns of a read of listFieldIDs.
func (p *projection) newBatch(collection *Collection) column.Batch {
	rows := column.Batch{schema.NewColumn(schema.FindPrimaryKey(getSchema(collection)))}
	for _, fieldID := range p.listFieldIDs() {
		rows = append(rows, schema.NewColumn(schema.FindField(getSchema(collection), fieldID)))
	}
	return rows
}

// appendPart appends the selected values of part to rows, unless the result then exceeds its limit.
func (p *projection) appendPart(ctx context.Context, rows, part column.Batch) error {
	totalBytes := 0
	for index := range rows {
		values := p.selectValues(part.Find(rows[index].FieldID))
		for row := range values.Len() {
			rows[index].AppendRow(values, row)
		}
		totalBytes += len(rows[index].Data)
	}
	if err := checkResultBytes(totalBytes, rows.Len()); err != nil {
		return err
	}
	return findReservation(ctx).ReserveResponse(totalBytes)
}

// checkResultBytes accepts one row of any size, since a write can store a row above MaxResultBytes.
func checkResultBytes(byteCount, rowCount int) error {
	if byteCount > MaxResultBytes && rowCount > 1 {
		return errResultTooLarge
	}
	return nil
}

// readDeletePage returns the lowest keys that match options, at most maxDeletePageBytes of them. It may lower
// options.Limit for the next page.
func (s *Server) readDeletePage(
	ctx context.Context, collection *Collection, options *ReadOptions,
) (page column.Batch, hasMore bool, err error) {
	page, err = s.queryPart(ctx, collection, options)
	if err != nil {
		return nil, false, err
	}
	for page.Len() > 1 && len(page.Keys().Data) > maxDeletePageBytes {
		options.Limit = page.Len() / 2
		page = page.Select(listRowIndexes(options.Limit))
	}
	return page, page.Len() >= options.Limit, nil
}
