package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

// This file changes schemas under faults. The history has no fields or partitions, so a modeledCollection has a model
// of its own. It takes one step at a time and repeats it until it succeeds, so a strong read has one correct answer.

const (
	modeledCollectionCount = 2
	// modeledSlotCount is above the lower split thresholds.
	modeledSlotCount    = 800
	maxAddedFieldCount  = 48
	addedFieldDefault   = -1
	defaultPartition    = "_default"
	namedPartition      = "named"
	addFieldStepName    = "add a field"
	longTTLSeconds      = "86400"
	maxModeledWriteRows = 32
)

func formatAddedField(index int) string { return "added_" + strconv.Itoa(index) }

// modeledRow is comparable.
type modeledRow struct {
	version            int64
	isInNamedPartition bool
	// addedValues has 0 for a field with its default.
	addedValues [maxAddedFieldCount]int64
}

// modelStep is idempotent. applyToModel follows the first success of send.
type modelStep struct {
	name         string
	send         func(context.Context, *client) error
	applyToModel func()
}

type modeledCollection struct {
	table
	// mutex is held for a whole run of the script.
	mutex             sync.Mutex
	rows              map[int64]modeledRow
	addedFieldCount   int
	hasNamedPartition bool
	// pendingSteps has the steps that have not succeeded. The first may have been applied.
	pendingSteps []modelStep
}

func (w *workload) listSchemaScripts() []*script {
	if !w.config.Features {
		return nil
	}
	return []*script{
		{name: "schema change", rate: 4, run: w.changeModeledCollection},
		{name: "field added under load", rate: 0.5, run: w.addUnusedField},
	}
}

func (w *workload) planModeledCollections(random *rand.Rand) {
	for range modeledCollectionCount {
		// The name does not begin with w.prefix, so that dropUnused keeps the collection.
		c := &modeledCollection{table: table{name: "modeled_" + w.allocateName("schema")}, rows: map[int64]modeledRow{}}
		shardCount := 1 + random.IntN(3)
		create := func(ctx context.Context, sender *client) error {
			return sender.createCollection(ctx, c.table, shardCount)
		}
		c.pendingSteps = []modelStep{
			{"create the collection", create, func() {}},
			w.newUpsertStep(c, listSlots(0, modeledSlotCount), 0, defaultPartition),
		}
		w.modeledCollections = append(w.modeledCollections, c)
	}
}

// addUnusedField changes the schema of a collection of the history, whose clients do not know the field.
func (w *workload) addUnusedField(ctx context.Context, random *rand.Rand) error {
	name := drawElement(random, w.collections...).name
	return w.client.addField(ctx, name, formatAddedField(random.IntN(maxAddedFieldCount)))
}

func (c *client) addField(ctx context.Context, collectionName, fieldName string) error {
	field, err := proto.Marshal(&schemapb.FieldSchema{
		Name: fieldName, DataType: schemapb.DataType_Int64, Nullable: true,
		DefaultValue: &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: addedFieldDefault}},
	})
	if err != nil {
		return err
	}
	request := &milvuspb.AddCollectionFieldRequest{CollectionName: collectionName, Schema: field}
	_, err = callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.AddCollectionField, request)
	return err
}

// newUpsertStep replaces rows, as a client that knows the first fieldCount added fields.
func (w *workload) newUpsertStep(
	c *modeledCollection,
	slots []history.Row,
	fieldCount int,
	partition string,
) modelStep {
	rows := w.newWrite(history.KindPut, c.name, slots).Rows
	columns := c.encodeRows(rows)
	versions := getInt64Values(columns, versionField)
	for index := range fieldCount {
		columns = append(columns, milvusrequest.NewInt64Column(formatAddedField(index), versions))
	}
	request := &milvuspb.UpsertRequest{
		CollectionName: c.name, PartitionName: partition, NumRows: uint32(len(rows)), FieldsData: columns,
	}
	return modelStep{"upsert", bindRequest(milvuspb.MilvusServiceClient.Upsert, request), func() {
		for _, row := range rows {
			expected := modeledRow{version: row.Version, isInNamedPartition: partition == namedPartition}
			for index := range fieldCount {
				expected.addedValues[index] = row.Version
			}
			c.rows[row.Slot] = expected
		}
	}}
}

// newPartialUpsertStep sets one added field of existing rows.
func (w *workload) newPartialUpsertStep(c *modeledCollection, slots []history.Row, fieldIndex int) modelStep {
	keys, value := getInt64Values(c.encodeRows(slots), keyField), w.lastVersion.Add(1)
	request := &milvuspb.UpsertRequest{
		CollectionName: c.name, NumRows: uint32(len(keys)), PartialUpdate: true,
		FieldsData: []*schemapb.FieldData{
			milvusrequest.NewInt64Column(keyField, keys),
			milvusrequest.NewInt64Column(formatAddedField(fieldIndex), slices.Repeat([]int64{value}, len(keys))),
		},
	}
	return modelStep{"partial upsert", bindRequest(milvuspb.MilvusServiceClient.Upsert, request), func() {
		for _, key := range keys {
			expected := c.rows[key]
			expected.addedValues[fieldIndex] = value
			c.rows[key] = expected
		}
	}}
}

func (c *modeledCollection) newAddFieldStep() modelStep {
	name := formatAddedField(c.addedFieldCount)
	// A proxy without a leader cannot add the field, and that is when another one must.
	send := func(ctx context.Context, sender *client) error {
		return sender.callEachEndpoint(func(endpoint *client) error { return endpoint.addField(ctx, c.name, name) })
	}
	return modelStep{addFieldStepName, send, func() { c.addedFieldCount++ }}
}

// callEachEndpoint makes concurrent calls, and succeeds if one does and none has a model error.
func (c *client) callEachEndpoint(call func(endpoint *client) error) error {
	errs := make([]error, len(c.connections))
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = call(c.selectEndpoint(index)) })
	}
	group.Wait()
	if index := slices.IndexFunc(errs, isModelError); index >= 0 {
		return errs[index]
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}

func (t table) createNamedPartition(ctx context.Context, sender *client) error {
	request := &milvuspb.CreatePartitionRequest{CollectionName: t.name, PartitionName: namedPartition}
	return bindRequest(milvuspb.MilvusServiceClient.CreatePartition, request)(ctx, sender)
}

func (t table) dropNamedPartition(ctx context.Context, sender *client) error {
	request := &milvuspb.DropPartitionRequest{CollectionName: t.name, PartitionName: namedPartition}
	return bindRequest(milvuspb.MilvusServiceClient.DropPartition, request)(ctx, sender)
}

func (t table) bindTTLChange(seconds string) func(context.Context, *client) error {
	return bindRequest(milvuspb.MilvusServiceClient.AlterCollection, &milvuspb.AlterCollectionRequest{
		CollectionName: t.name, Properties: []*commonpb.KeyValuePair{{Key: "collection.ttl.seconds", Value: seconds}},
	})
}

// listPartitionSteps replaces namedPartition by an empty one.
func (c *modeledCollection) listPartitionSteps() []modelStep {
	return []modelStep{
		{"drop the partition", c.dropNamedPartition, func() {
			maps.DeleteFunc(c.rows, func(_ int64, row modeledRow) bool { return row.isInNamedPartition })
		}},
		{"create the partition", c.createNamedPartition, func() { c.hasNamedPartition = true }},
	}
}

// newTTLStep sets or removes a TTL under which no row expires during a run.
func (c *modeledCollection) newTTLStep(random *rand.Rand) modelStep {
	return modelStep{"change the TTL", c.bindTTLChange(drawElement(random, "0", longTTLSeconds)), func() {}}
}

// drawSteps returns at most one change of the schema, and a write of slots that depends on it.
func (w *workload) drawSteps(random *rand.Rand, c *modeledCollection, slots []history.Row) (steps []modelStep) {
	fieldCount, partition := c.addedFieldCount, defaultPartition
	if c.hasNamedPartition && random.IntN(2) == 0 {
		partition = namedPartition
	}
	switch choice := random.IntN(10); {
	case choice < 4 && fieldCount < maxAddedFieldCount:
		steps = append(steps, c.newAddFieldStep())
		fieldCount++
	case choice == 4 || choice == 5:
		return append(c.listPartitionSteps(), w.newUpsertStep(c, slots, fieldCount, namedPartition))
	case choice == 6:
		steps = append(steps, c.newTTLStep(random))
	default:
		fieldCount = random.IntN(fieldCount + 1)
	}
	isAbsent := func(row history.Row) bool { return c.rows[row.Slot].version == 0 }
	if fieldCount > 0 && random.IntN(2) == 0 && !slices.ContainsFunc(slots, isAbsent) {
		return append(steps, w.newPartialUpsertStep(c, slots, fieldCount-1))
	}
	return append(steps, w.newUpsertStep(c, slots, fieldCount, partition))
}

// changeModeledCollection takes some steps while each endpoint sends partial upserts that must change nothing.
func (w *workload) changeModeledCollection(ctx context.Context, random *rand.Rand) error {
	c := drawElement(random, w.modeledCollections...)
	if !c.mutex.TryLock() {
		return errWritesPaused
	}
	defer c.mutex.Unlock()
	if err := w.sendPendingSteps(ctx, c); err != nil {
		return err
	}
	firstSlot := random.Int64N(modeledSlotCount - maxModeledWriteRows)
	slots := listSlots(firstSlot, firstSlot+1+random.Int64N(maxModeledWriteRows))
	c.pendingSteps = w.drawSteps(random, c, slots)
	stopRewrites := w.startRewrites(ctx, random, c.table, slots)
	if c.pendingSteps[0].name == addFieldStepName {
		c.pendingSteps = []modelStep{c.overlapSteps(c.pendingSteps[0], c.pendingSteps[1], slots)}
	}
	err := w.sendPendingSteps(ctx, c)
	stopRewrites()
	if err != nil {
		return err
	}
	return w.compareWithModel(ctx, c)
}

// overlapSteps also attempts write while change is in progress, when only some proxies have the new schema, and then
// rewrites slots through each proxy. It does not repeat a write that has succeeded, which would hide a lost value.
func (c *modeledCollection) overlapSteps(change, write modelStep, slots []history.Row) modelStep {
	const attemptInterval = 2 * time.Millisecond
	isWritten := false
	send := func(ctx context.Context, sender *client) error {
		changing, endChange := context.WithCancel(ctx)
		var group sync.WaitGroup
		group.Go(func() {
			for !isWritten && syncutil.Sleep(changing, attemptInterval) {
				isWritten = write.send(ctx, sender) == nil
			}
			// It fails for a removed row.
			_ = sender.callEachEndpoint(
				func(endpoint *client) error { return endpoint.rewriteSlots(ctx, c.table, slots) },
			)
		})
		err := change.send(ctx, sender)
		endChange()
		if group.Wait(); err != nil || isWritten {
			return err
		}
		return write.send(ctx, sender)
	}
	return modelStep{change.name + " and " + write.name, send, func() {
		change.applyToModel()
		write.applyToModel()
	}}
}

// startRewrites calls rewriteSlots through each endpoint until stop, and once more after it.
func (w *workload) startRewrites(ctx context.Context, random *rand.Rand, t table, slots []history.Row) (stop func()) {
	const maxFinalRewriteDuration = time.Second
	pacing, stopPacing := context.WithCancel(ctx)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for index := range w.client.connections {
		// Without calls, a proxy does not learn of a change from a refusal.
		interval := drawElement(random, time.Millisecond, 20*time.Millisecond, time.Minute)
		group.Go(func() {
			for isRunning := true; isRunning; {
				isRunning = syncutil.Sleep(pacing, interval)
				// It fails for a removed row.
				_ = w.client.selectEndpoint(index).rewriteSlots(ctx, t, slots)
			}
		})
	}
	return func() {
		stopPacing()
		defer time.AfterFunc(maxFinalRewriteDuration, cancel).Stop()
		group.Wait()
		cancel()
	}
}

// sendPendingSteps requires c.mutex.
func (w *workload) sendPendingSteps(ctx context.Context, c *modeledCollection) error {
	for ; len(c.pendingSteps) > 0; c.pendingSteps = c.pendingSteps[1:] {
		step := c.pendingSteps[0]
		if err := step.send(ctx, w.client); err != nil {
			return w.reportModelError(c, step.name, err)
		}
		step.applyToModel()
	}
	return nil
}

// isModelError reports whether a proxy has returned wrong rows, or has not known a field or a partition whose creation
// had returned.
func isModelError(err error) bool {
	const invalidParameterPrefix, partitionNotFoundPrefix = "code 1100:", "code 200:"
	return err != nil && (errors.Is(err, errWrongContent) || strings.HasPrefix(err.Error(), invalidParameterPrefix) ||
		strings.HasPrefix(err.Error(), partitionNotFoundPrefix))
}

// reportModelError returns err, and adds a violation if it is a model error.
func (w *workload) reportModelError(c *modeledCollection, callName string, err error) error {
	if isModelError(err) {
		w.addViolation(history.RuleRowContent, "%s: %s: %v", c.name, callName, err)
	}
	return err
}

// compareWithModel requires c.mutex, and that no step is pending.
func (w *workload) compareWithModel(ctx context.Context, c *modeledCollection) error {
	actual, err := c.queryModeledRows(ctx, w.client)
	if err == nil && c.hasNamedPartition {
		var named map[int64]modeledRow
		named, err = c.queryModeledRows(ctx, w.client, namedPartition)
		for slot, row := range named {
			row.isInNamedPartition = row == actual[slot]
			actual[slot] = row
		}
	}
	for slot := int64(0); err == nil && slot < modeledSlotCount; slot++ {
		if actual[slot] != c.rows[slot] {
			err = fmt.Errorf("%w: slot %d is %+v, expected %+v", errWrongContent, slot, actual[slot], c.rows[slot])
		}
	}
	return w.reportModelError(c, "strong query", err)
}

func (c *modeledCollection) queryModeledRows(
	ctx context.Context, sender *client, partitions ...string,
) (map[int64]modeledRow, error) {
	request := newQueryRequest(c.table, true, formatRangeFilter(0, modeledSlotCount))
	request.PartitionNames, request.OutputFields = partitions, []string{"*"}
	response, err := callMethod(ctx, sender, nil, milvuspb.MilvusServiceClient.Query, request)
	if err != nil {
		return nil, err
	}
	rows, err := c.decodeQueryRows(response.GetFieldsData())
	if err != nil {
		return nil, err
	}
	modeledRows := make([]modeledRow, len(rows))
	for fieldIndex := range c.addedFieldCount {
		name := formatAddedField(fieldIndex)
		values := getInt64Values(response.GetFieldsData(), name)
		if len(values) != len(rows) || slices.Contains(values, 0) {
			return nil, fmt.Errorf(
				"%w: %d rows have %d values of %s, or a value is 0",
				errWrongContent,
				len(rows),
				len(values),
				name,
			)
		}
		for index, value := range values {
			if value != addedFieldDefault {
				modeledRows[index].addedValues[fieldIndex] = value
			}
		}
	}
	rowsBySlot := make(map[int64]modeledRow, len(rows))
	for index, row := range rows {
		modeledRows[index].version = row.Version
		rowsBySlot[row.Slot] = modeledRows[index]
	}
	if len(rowsBySlot) != len(rows) {
		return nil, fmt.Errorf("%w: %d rows have %d slots", errWrongContent, len(rows), len(rowsBySlot))
	}
	return rowsBySlot, nil
}

// checkModeledCollections requires that no script is running.
func (w *workload) checkModeledCollections(ctx context.Context) error {
	for _, c := range w.modeledCollections {
		err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
			if err := w.sendPendingSteps(ctx, c); err != nil {
				return err
			}
			return w.compareWithModel(ctx, c)
		})
		if err != nil {
			return fmt.Errorf("compare %s with its model: %w", c.name, err)
		}
	}
	return nil
}
