package bulk

import (
	"context"
	"fmt"
	"math"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// An export of several partitions has the partition of each row as its last column, and lists them in its definition.

const defaultPartitionName = "_default"

// partitionField describes that column. Null means the default partition. No declared field can have its name.
var partitionField = &seguepb.Field{Id: math.MaxUint32, Name: "$partition", Type: schema.TypeString, Nullable: true}

// readPartitionedPage is readPage with partitionField. No read returns a row's partition, so it reads the keys from all
// partitions, and then their rows from one partition at a time. It repeats that for the keys whose rows have moved.
func (c *client) readPartitionedPage(
	ctx context.Context, source *collection, selection keyRange, limit int,
) (rows column.Batch, lastKeys column.Column, hasMore bool, err error) {
	keys, limit, err := c.readKeys(ctx, source, selection, limit)
	if err != nil || keys.Len() == 0 {
		return nil, keys, false, err
	}
	rows, pending := append(schema.NewBatch(source.schema), schema.NewColumn(partitionField)), keys
	remaining := keyRange{above: selection.above, atMost: getKey(&keys, keys.Len()-1), listed: selection.listed}
	for failureCount := 0; pending.Len() > 0; {
		previousCount := pending.Len()
		if pending, err = c.appendPartitionRows(ctx, source, remaining, pending, rows); err != nil {
			return nil, keys, false, err
		}
		if limit > 1 && getBatchBytes(rows) > milvusapi.MaxResultBytes {
			return c.readPartitionedPage(ctx, source, selection, max(limit/8, 1))
		}
		if pending.Len() > 0 {
			// This omits the keys that have been deleted.
			remaining = keyRange{listed: getKeyList(&pending, 0, pending.Len())}
			if pending, _, err = c.readKeys(ctx, source, remaining, limit); err != nil {
				return nil, keys, false, err
			}
		}
		if pending.Len() == previousCount {
			if failureCount++; failureCount == maxPartitionChangeCount {
				return nil, keys, false, fmt.Errorf("a row changed its partition during each of %d reads", failureCount)
			}
		}
	}
	return sortRows(rows), keys, keys.Len() == limit, nil
}

// checkPartitionKeyUnused refuses a dynamic key with the name of partitionField. JSON Lines has both in one object.
func checkPartitionKeyUnused(source *collection, rows column.Batch) error {
	field := schema.FindDynamicField(source.schema)
	for row := 0; field != nil && row < rows.Len(); row++ {
		for key := range gjson.ParseBytes(rows.Find(field.GetId()).Bytes(row)).ForEach {
			if key.Str == partitionField.GetName() {
				return newExportRowError(
					rows,
					row,
					"has the dynamic key %q, which JSON Lines needs for its partition; export Parquet, or each --partition",
					key.Str,
				)
			}
		}
	}
	return nil
}

// appendPartitionRows reads selection in each partition, and appends the rows that have one of keys. It returns the
// other keys. It stops early once rows exceeds the size of a result.
func (c *client) appendPartitionRows(
	ctx context.Context, source *collection, selection keyRange, keys column.Column, rows column.Batch,
) (missingKeys column.Column, err error) {
	isMissing := map[string]bool{}
	for row := range keys.Len() {
		isMissing[string(keys.Bytes(row))] = true
	}
	names := source.allPartitions.Load().names
	if len(names) == 0 {
		names = []string{defaultPartitionName}
	}
	for _, name := range names {
		if len(isMissing) == 0 || getBatchBytes(rows) > milvusapi.MaxResultBytes {
			break
		}
		single := &collection{
			description:   source.description,
			schema:        source.schema,
			key:           source.key,
			partitionName: name,
		}
		found, _, err := c.readPage(ctx, single, selection, keys.Len())
		if err != nil && !isRefusal(err, milvusapi.ErrPartitionNotFound) {
			return missingKeys, err
		}
		for row := range found.Len() {
			if key := string(found.Keys().Bytes(row)); isMissing[key] {
				delete(isMissing, key)
				for index := range found {
					rows[index].AppendRow(&found[index], row)
				}
				rows[len(found)].Append([]byte(name))
			}
		}
	}
	missingKeys = schema.NewColumn(source.key)
	for key := range isMissing {
		missingKeys.Append([]byte(key))
	}
	return missingKeys, nil
}
