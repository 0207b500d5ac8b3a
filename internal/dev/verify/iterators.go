package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/dev/history"
)

const maxIteratedSlotCount = 400

func (w *workload) runQueryIterator(ctx context.Context, random *rand.Rand) error {
	return w.iterateRange(ctx, random, history.KindScan)
}

func (w *workload) runSearchIterator(ctx context.Context, random *rand.Rand) error {
	return w.iterateRange(ctx, random, history.KindSearch)
}

// iterateRange records a whole iteration as one strong scan: it must return each row once, in a state that the row
// had during the iteration. Consecutive pages use different proxies.
func (w *workload) iterateRange(ctx context.Context, random *rand.Rand, kind history.Kind) error {
	c := drawElement(random, w.collections...)
	firstSlot := drawElement(random, permanentSlotCount, random.Int64N(c.endSlot.Load()))
	endSlot := firstSlot + 1 + random.Int64N(maxIteratedSlotCount)
	operation := newScan(c.name, true, firstSlot, endSlot)
	filter := formatRangeFilter(firstSlot, endSlot)
	pageSize := 1 + (endSlot-firstSlot)/(2+random.Int64N(8))
	return w.recordRequest(operation, func() error {
		if kind == history.KindScan {
			return w.client.iterateQuery(ctx, c.table, operation, filter, pageSize)
		}
		return w.client.iterateSearch(
			ctx,
			c.table,
			operation,
			filter,
			pageSize,
			w.drawQuery(random),
			func() error { return nil },
		)
	})
}

// iterateQuery sends the requests of pymilvus's query iterator.
func (c *client) iterateQuery(
	ctx context.Context, t table, operation *history.Operation, filter string, pageSize int64,
) error {
	operation.Detail += " query iterator"
	request := newQueryRequest(t, true, filter)
	request.QueryParams = []*commonpb.KeyValuePair{
		{Key: "iterator", Value: "True"},
		{Key: "limit", Value: strconv.FormatInt(pageSize, 10)},
	}
	for {
		response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.Query, request)
		if err != nil {
			return err
		}
		rows, err := t.decodeQueryRows(response.GetFieldsData())
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := appendPage(operation, rows); err != nil {
			return err
		}
		request.GuaranteeTimestamp = cmp.Or(request.GuaranteeTimestamp, response.GetSessionTs())
		request.Expr = fmt.Sprintf("(%s) and %s > %s", filter, keyField, t.formatKey(rows[len(rows)-1]))
	}
}

// iterateSearch sends the requests of pymilvus's search iterator, and calls afterPage between them.
func (c *client) iterateSearch(
	ctx context.Context, t table, operation *history.Operation, filter string, pageSize int64, query []float32,
	afterPage func() error,
) error {
	operation.Detail += " search iterator"
	request := newSearchRequest(t, true, filter, query, pageSize)
	request.SearchParams = append(request.SearchParams,
		&commonpb.KeyValuePair{Key: "iterator", Value: "True"},
		&commonpb.KeyValuePair{Key: "search_iter_v2", Value: "True"},
		&commonpb.KeyValuePair{Key: "search_iter_batch_size", Value: strconv.FormatInt(pageSize, 10)})
	firstParameters := slices.Clip(request.SearchParams)
	var token string
	for {
		response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.Search, request)
		if err != nil {
			return err
		}
		rows, err := t.decodeHits(query, response.GetResults())
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := appendPage(operation, rows); err != nil {
			return err
		}
		if err := afterPage(); err != nil {
			return err
		}
		cursor := response.GetResults().GetSearchIteratorV2Results()
		token = cmp.Or(token, cursor.GetToken())
		request.GuaranteeTimestamp = cmp.Or(request.GuaranteeTimestamp, response.GetSessionTs())
		request.SearchParams = append(firstParameters,
			&commonpb.KeyValuePair{Key: "search_iter_id", Value: token},
			&commonpb.KeyValuePair{Key: "search_iter_last_bound", Value: fmt.Sprint(float64(cursor.GetLastBound()))})
	}
}

// appendPage fails for an iteration that repeats its rows without end.
func appendPage(operation *history.Operation, rows []history.Row) error {
	operation.Rows = append(operation.Rows, rows...)
	slotCount := operation.EndSlot - operation.FirstSlot
	if int64(len(operation.Rows)) > 4*slotCount {
		return fmt.Errorf("%w: an iteration over %d slots has returned %d rows",
			errWrongContent, slotCount, len(operation.Rows))
	}
	return nil
}
