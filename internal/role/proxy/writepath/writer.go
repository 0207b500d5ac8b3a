// Package writepath admits the writes of a proxy, splits them by shard and appends them to the logs.
package writepath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/unary"
)

// minWriteWeight is the memory that a write is charged beyond its columns.
const minWriteWeight = 16 << 10

var errWriteOverload = milvusapi.NewError(milvusapi.ErrUnavailable, "overload")

// LogAppender is the part of wal.Client that writes.
type LogAppender interface {
	CheckAppend(ctx context.Context, log uint32) error
	IsAwaitingOwner(log uint32) bool
	AcquireToken(ctx context.Context, request *wal.Request) error
	AppendInBatches(ctx context.Context, requests []*wal.Request) (areLogged bool)
	AppendIf(ctx context.Context, request *wal.Request) (uint64, error)
	AppendChain(ctx context.Context, head *wal.Request, successors []*wal.Request) (loggedCount int)
	ReserveKeys(ctx context.Context, request *wal.Request) error
	ReleaseKeys(request *wal.Request)
	SendNotice(ctx context.Context, notice *wal.Request) error
	ForgetRequestPrefix(request *wal.Request)
	AnnouncePendingResponse(request *wal.Request, isPending func() bool)
	FindRequest(ctx context.Context, request *wal.Request) (bool, error)
	FindOldestRequest(ctx context.Context, request *wal.Request) (bool, error)
	RuleOutRequests(ctx context.Context, lookups []*wal.Request, precedesBatch bool) (areAbsent []bool)
	HasRequestPrefix(ctx context.Context, request *wal.Request) (bool, error)
}

// Config has the dependencies and limits of a Writer. Every field is required.
type Config struct {
	Logs              LogAppender
	AcquireGeneration func(context.Context) (format.Generation, error)
	// CheckGate makes AcquireGeneration reflect the gate in the bucket.
	CheckGate func(context.Context) error
	Codecs    format.Codecs[record.Codec]
	Metrics   Metrics
	// MaxWriteBytes bounds the column data of the writes in progress.
	MaxWriteBytes int
	// RetryTimeout bounds the retries while no log accepts a request.
	RetryTimeout time.Duration
}

// Metrics receives the outcome of each write.
type Metrics struct {
	// RecordResult is called for each admitted write. Overloads counts the others.
	RecordResult                      func(ctx context.Context, duration time.Duration, err error)
	Overloads, Conflicts, WrittenRows prometheus.Counter
}

// Writer admits writes, and runs each as a writeOperation.
type Writer struct {
	logs          LogAppender
	confirmCaller func(context.Context) error
	hasSentGoAway func(context.Context) bool
	config        Config
	admission     *writeAdmission
	directives    node.Freshness
	keyQueues     keyQueues
}

// NewWriter returns the Writer of one proxy.
func NewWriter(config Config) *Writer {
	return &Writer{
		logs: config.Logs, confirmCaller: unary.ConfirmCaller, hasSentGoAway: unary.HasSentGoAway, config: config,
		admission: newWriteAdmission(config.MaxWriteBytes),
		keyQueues: keyQueues{timeout: keyQueueTimeout, byKey: map[queueKey]keyEntry{}},
	}
}

// ObserveReport takes each report of the node, which shows whether the proxy has a leader.
func (w *Writer) ObserveReport(report *seguepb.NodeReport) { w.directives.ObserveReport(report) }

// Write implements milvusapi.DataBackend.
func (w *Writer) Write(ctx context.Context, request *milvusapi.WriteRequest) (milvusapi.WriteResult, error) {
	if !schema.CoversHashSpace(request.Collection.GetCollection().GetShards()) {
		return milvusapi.WriteResult{}, milvusapi.NewIncompleteError(request.Collection)
	}
	if damage := request.Collection.GetDamage(); damage != "" {
		return milvusapi.WriteResult{}, milvusapi.NewError(milvusapi.ErrUnavailable, "%s", damage)
	}
	// Without a leader, the end of the refusal would never be announced.
	isRefusable := func() bool { return !request.IsPartlyLogged && w.directives.IsFresh() }
	if request.Collection.GetOverloaded() && isRefusable() {
		return milvusapi.WriteResult{}, milvusapi.NewError(
			milvusapi.ErrBackpressure,
			"the compaction of collection %q is far behind, or its replicas lag or lack memory",
			request.Collection.GetName(),
		)
	}
	if request.Collection.GetIsAtRowLimit() && request.Operation != record.Delete && isRefusable() {
		return milvusapi.WriteResult{}, milvusapi.NewError(
			milvusapi.ErrBackpressure,
			"the query nodes of collection %q lack the memory to load more rows; "+
				"delete rows, or add memory or query nodes",
			request.Collection.GetName(),
		)
	}
	operation := newWriteOperation(w, request)
	defer operation.releaseKeys()
	finishWrite := operation.forgetContentAfterDelivery(ctx)
	defer finishWrite()
	startTime := time.Now()
	err := operation.runWrite(ctx)
	if errors.Is(err, wal.ErrConflict) {
		precondition.RecordStallConflict(ctx)
	}
	err = operation.classifyError(err)
	if errors.Is(err, errWriteOverload) {
		w.config.Metrics.Overloads.Inc()
	} else {
		w.config.Metrics.RecordResult(ctx, time.Since(startTime), err)
	}
	if err != nil {
		return milvusapi.WriteResult{}, err
	}
	result := operation.getResult()
	w.config.Metrics.WrittenRows.Add(float64(result.RowCount))
	return result, nil
}

func countDataBytes(rows column.Batch) (byteCount int) {
	for index := range rows {
		byteCount += len(rows[index].Data)
	}
	return byteCount
}

// runAdmitted calls write unless the proxy has too many bytes of writes in progress.
func (o *writeOperation) runAdmitted(rows column.Batch, write func() error) error {
	weight := minWriteWeight + countDataBytes(rows)
	if o.request.MergeRows != nil {
		weight += rows.Len() * schema.CountFixedRowBytes(o.request.Collection.GetCollection().GetSchema())
	}
	// A refusal shortens no takeover, and the client's backoff would outlast it.
	if slices.ContainsFunc(o.request.Collection.GetCollection().GetShards(), func(shard *seguepb.Shard) bool {
		return o.logs.IsAwaitingOwner(shard.GetLog())
	}) {
		return o.admission.runUnqueued(weight, write)
	}
	return o.admission.runWrite(o.template.CollectionID, weight, write)
}

// splitRows returns the ascending rows of each shard, with only the last row of each key.
func splitRows(shards []*seguepb.Shard, keys *column.Column) [][]uint32 {
	rowsByShard := make([][]uint32, len(shards))
	// The map's keys are substrings of one copy of the column, which saves an allocation per row.
	text, end := string(keys.Data), len(keys.Data)
	seen := make(map[string]struct{}, keys.Len())
	for row := keys.Len() - 1; row >= 0; row-- {
		key := keys.Bytes(row)
		if keys.Width == 0 {
			end = int(keys.Offsets[row+1])
		}
		previousCount := len(seen)
		if seen[text[end-len(key):end]] = struct{}{}; len(seen) > previousCount {
			index := schema.FindShardIndex(shards, key)
			rowsByShard[index] = append(rowsByShard[index], uint32(row))
		}
		end -= len(key)
	}
	for _, rows := range rowsByShard {
		slices.Reverse(rows)
	}
	return rowsByShard
}
