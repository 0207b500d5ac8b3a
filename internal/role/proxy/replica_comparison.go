package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/transport/framed"
)

// While replicas of one shard run different releases, a proxy compares their row counts and some of their rows, and
// `seguectl upgrade run` halts on a lasting difference. Filters, scores and approximate hits are not compared, because a
// release may change them on purpose. See journal/control/replica-comparison.md.

const (
	comparisonInterval = time.Second
	comparisonTimeout  = 5 * time.Second
	comparedRowCount   = 16
	// maxEmptyPairCount bounds the comparisons of one interval, which continue while the shards are empty.
	maxEmptyPairCount = 16
	// minDifferenceCount consecutive comparisons must differ. Replicas load a repaired manifest at different times.
	minDifferenceCount = 5
	// comparisonFeatures are needed by both replicas. A release that changes a count or a returned value on purpose must
	// add its feature here.
	comparisonFeatures = feature.RetainedViews
)

var errDifferentPositions = errors.New("the replicas are at different log positions")

// replicaPair is two serving replicas of a shard that run different releases. The first one samples the rows.
type replicaPair struct {
	collectionID uint64
	shardID      uint32
	addresses    [2]string
}

// replicaComparer belongs to runComparisons, except for its atomic fields.
type replicaComparer struct {
	router *router
	logger *slog.Logger
	// comparisonCount and difference are those of RequestCounts.
	comparisonCount atomic.Uint64
	difference      atomic.Pointer[string]
	// The last differenceCount comparisons were of suspectedPair, and have differed. The first one had suspectedKeys.
	differenceCount int
	suspectedPair   replicaPair
	suspectedKeys   column.Column
}

func (c *replicaComparer) fillCounts(counts *seguepb.RequestCounts) {
	counts.ReplicaComparisonCount = c.comparisonCount.Load()
	if difference := c.difference.Load(); difference != nil {
		counts.ReplicaDifference = *difference
	}
}

func (c *replicaComparer) runComparisons(ctx context.Context) {
	for syncutil.Sleep(ctx, comparisonInterval) {
		c.compareNextPair(ctx)
	}
}

func (c *replicaComparer) clearSuspicion() {
	c.differenceCount, c.suspectedPair, c.suspectedKeys = 0, replicaPair{}, column.Column{}
	c.difference.Store(nil)
}

// compareNextPair repeats the last comparison if that has differed, and otherwise selects a random pair with rows.
func (c *replicaComparer) compareNextPair(ctx context.Context) {
	table := c.router.table.Load()
	pairs := table.listMixedPairs()
	if slices.Contains(pairs, c.suspectedPair) {
		c.recordComparison(ctx, table, c.suspectedPair)
		return
	}
	c.clearSuspicion()
	for _, index := range rand.Perm(len(pairs))[:min(len(pairs), maxEmptyPairCount)] {
		if !c.recordComparison(ctx, table, pairs[index]) {
			return
		}
	}
}

// recordComparison compares pair, and reports whether both replicas are empty.
func (c *replicaComparer) recordComparison(ctx context.Context, table *routingTable, pair replicaPair) (isEmpty bool) {
	collection := table.byID[pair.collectionID].collection
	keys, difference, err := c.comparePair(ctx, pair, collection.GetCollection().GetSchema())
	if err != nil {
		c.logger.Debug("cannot compare two replicas", "addresses", pair.addresses, "error", err)
		return false
	}
	if c.comparisonCount.Add(1); difference == "" {
		c.clearSuspicion()
		return keys.Len() == 0
	}
	difference = fmt.Sprintf(
		"the replicas of shard %d of collection %q on %s and %s differ at the same log position: %s",
		pair.shardID, collection.GetName(), pair.addresses[0], pair.addresses[1], difference)
	if c.differenceCount++; c.differenceCount == 1 {
		c.suspectedPair, c.suspectedKeys = pair, keys
		c.logger.Warn("replicas of different releases have answered differently", "difference", difference)
	} else if c.differenceCount >= minDifferenceCount {
		c.difference.Store(&difference)
	}
	return false
}

func (t *routingTable) listMixedPairs() (pairs []replicaPair) {
	for collectionID, target := range t.byID {
		for _, shard := range target.shards {
			servingNodes := shard.nodes[:shard.preferredCount]
			for _, first := range servingNodes {
				for _, second := range servingNodes {
					if target.schemaError == nil && canCompare(first.connection.Load(), second.connection.Load()) {
						pairs = append(pairs,
							replicaPair{collectionID, shard.GetId(), [2]string{first.address, second.address}})
					}
				}
			}
		}
	}
	return pairs
}

func canCompare(first, second *framed.Conn) bool {
	return first != nil && second != nil && first.GetPeerRelease() != second.GetPeerRelease() &&
		first.GetPeerFeatures().Contains(comparisonFeatures|feature.RowSamples) &&
		second.GetPeerFeatures().Contains(comparisonFeatures)
}

// comparePair returns the keys that it has sampled, and a description of a difference or "". It has connections of its
// own, so that its calls do not count in the latency or the load by which reads are routed.
func (c *replicaComparer) comparePair(
	ctx context.Context, pair replicaPair, collectionSchema *seguepb.Schema,
) (sampledKeys column.Column, difference string, err error) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	var connections [2]*framed.Conn
	for index, address := range pair.addresses {
		if connections[index], err = c.router.nodes.dialer.Dial(ctx, address); err != nil {
			return sampledKeys, "", err
		}
		context.AfterFunc(ctx, connections[index].Close)
	}
	count := &seguepb.ReadRequest{
		CollectionId: pair.collectionID, ShardIds: []uint32{pair.shardID}, SchemaEpoch: collectionSchema.GetEpoch(),
		TimeoutMs: uint32(comparisonTimeout.Milliseconds()), RequiredFeatures: uint64(comparisonFeatures),
		ViewPin: &seguepb.ViewPin{Id: rand.Uint64()}, Count: true,
	}
	sample, lookup := proto.CloneOf(count), proto.CloneOf(count)
	sample.SampleSize, sample.RequiredFeatures = comparedRowCount, uint64(comparisonFeatures|feature.RowSamples)
	counts, err := readBoth(connections, [2]*seguepb.ReadRequest{sample, count})
	if err != nil {
		return sampledKeys, "", err
	}
	keyField := schema.FindPrimaryKey(collectionSchema)
	sampledRows, err := decodeRows(counts[0], []*seguepb.Field{keyField})
	if err != nil {
		return sampledKeys, "", err
	}
	sampledKeys, keys := sampledRows[0], schema.NewColumn(keyField)
	for _, source := range []*column.Column{&sampledKeys, &c.suspectedKeys} {
		for row := range source.Len() {
			keys.Append(source.Bytes(row))
		}
	}

	// The lookup also releases the pinned views, so it is sent whatever their positions are.
	fields := listComparedFields(collectionSchema)
	for _, field := range fields[1:] {
		lookup.OutputFieldIds = append(lookup.OutputFieldIds, field.GetId())
	}
	lookup.Count, lookup.Filter, lookup.ViewPin.IsLastRead = false, filter.MatchValues(keyField, &keys), true
	if keys.Len() == 0 {
		lookup.Count, lookup.Filter, lookup.OutputFieldIds = true, nil, nil
	}
	lookups, err := readBoth(connections, [2]*seguepb.ReadRequest{lookup, lookup})
	if err != nil {
		return sampledKeys, "", err
	}
	if !haveSamePosition(counts[0], counts[1], lookups[0], lookups[1]) {
		return sampledKeys, "", errDifferentPositions
	}
	if counts[0].GetCount() != counts[1].GetCount() {
		return sampledKeys, fmt.Sprintf("they count %d and %d rows", counts[0].GetCount(), counts[1].GetCount()), nil
	}
	difference, err = compareLookups(lookups, fields, &sampledKeys)
	return sampledKeys, difference, err
}

// listComparedFields returns the primary key, and then each other field that a client can read.
func listComparedFields(collectionSchema *seguepb.Schema) []*seguepb.Field {
	fields := []*seguepb.Field{schema.FindPrimaryKey(collectionSchema)}
	for _, field := range collectionSchema.GetFields() {
		if !field.GetPrimaryKey() && !schema.IsHidden(field) && !schema.IsFunctionOutput(field) {
			fields = append(fields, field)
		}
	}
	return fields
}

// encodedFrame is a message for framed.Conn.QueueFrame.
type encodedFrame struct{ proto.Message }

func (f encodedFrame) AppendBinary(buffer []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, f.Message)
}

// readBoth sends the requests at the same time, at which the replicas most likely have the same position.
func readBoth(
	connections [2]*framed.Conn, requests [2]*seguepb.ReadRequest,
) (responses [2]*seguepb.ReadResponse, err error) {
	var group errgroup.Group
	for index, connection := range connections {
		response := &seguepb.ReadResponse{}
		responses[index] = response
		group.Go(func() error {
			if err := connection.QueueFrame(encodedFrame{requests[index]}); err != nil {
				return err
			}
			connection.Flush()
			frames, err := connection.ReceiveFrames()
			if err == nil {
				err = proto.Unmarshal(frames[0], response)
			}
			if err == nil && response.GetError() != seguepb.ReadError_READ_ERROR_NONE {
				err = errors.New(response.GetErrorMessage())
			}
			return err
		})
	}
	return responses, group.Wait()
}

// haveSamePosition reports whether responses are from views that must have the same rows.
func haveSamePosition(responses ...*seguepb.ReadResponse) bool {
	expected := responses[0].GetIterationViews()
	return !slices.ContainsFunc(responses, func(response *seguepb.ReadResponse) bool {
		views := response.GetIterationViews()
		return len(views) != 1 || views[0].GetEndSequence() != expected[0].GetEndSequence() ||
			views[0].GetRemovalRevision() != expected[0].GetRemovalRevision()
	})
}

// decodeRows returns a column for each of fields, of which the first is the primary key.
func decodeRows(response *seguepb.ReadResponse, fields []*seguepb.Field) (rows column.Batch, err error) {
	columns := response.GetColumns()
	for index, field := range fields {
		rows = append(rows, schema.NewColumn(field))
		if len(columns) == 0 || len(columns[0].GetData()) == 0 && len(columns[0].GetOffsets()) == 0 {
			continue
		}
		if len(columns) != len(fields) || int(columns[index].GetWidth()) != rows[index].Width {
			return nil, fmt.Errorf(
				"the response has no column of width %d for field %d",
				rows[index].Width,
				field.GetId(),
			)
		}
		rows[index] = column.FromProto(columns[index])
		if err := rows[index].Validate(rows[0].Len()); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// compareLookups describes a difference, or returns "". The text has no key or value, since logs and the status show it.
func compareLookups(
	lookups [2]*seguepb.ReadResponse, fields []*seguepb.Field, sampledKeys *column.Column,
) (difference string, err error) {
	var rows [2]column.Batch
	for index, response := range lookups {
		if rows[index], err = decodeRows(response, fields); err != nil {
			return "", err
		}
	}
	rowCount := rows[0][0].Len()
	if otherCount := rows[1][0].Len(); otherCount != rowCount {
		return fmt.Sprintf("they return %d and %d rows for the same keys", rowCount, otherCount), nil
	} else if rowCount < sampledKeys.Len() {
		return fmt.Sprintf("the first has returned %d keys, of which they find %d", sampledKeys.Len(), rowCount), nil
	}
	for index, field := range fields {
		first, second := &rows[0][index], &rows[1][index]
		for row := range rowCount {
			if first.IsNull(row) != second.IsNull(row) ||
				!first.IsNull(row) && !bytes.Equal(first.Bytes(row), second.Bytes(row)) {
				return fmt.Sprintf("they return different values of field %q", field.GetName()), nil
			}
		}
	}
	return "", nil
}
