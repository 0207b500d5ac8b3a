package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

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
	remaining := keyRange{above: selection.above, atMost: getKey(&keys, keys.Len()-1)}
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
	order := make([]uint32, rows.Len())
	for row := range order {
		order[row] = uint32(row)
	}
	slices.SortFunc(order, func(left, right uint32) int {
		return column.CompareKeys(rows.Keys(), int(left), rows.Keys(), int(right))
	})
	return rows.Select(order), keys, keys.Len() == limit, nil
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

// preparePartitions creates the partitions of an import with --create. Without it, they must exist before the first row.
func (i *importer) preparePartitions(ctx context.Context) error {
	names := []string{i.options.Partition}
	for _, file := range i.layouts {
		if i.options.Partition == "" && !slices.Contains(i.options.Ignored, partitionField.GetName()) {
			names = append(names, file.definition.listPartitions()...)
		}
	}
	for _, name := range names {
		if err := i.preparePartition(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (i *importer) preparePartition(ctx context.Context, name string) (err error) {
	if name == "" || name == defaultPartitionName || i.isPartitionPrepared[name] {
		return nil
	}
	i.isPartitionPrepared[name] = true
	switch {
	case i.options.Create:
		_, err = callWithRetry(ctx, i.client, i.client.service.CreatePartition, &milvuspb.CreatePartitionRequest{
			CollectionName: i.options.Collection, PartitionName: name,
		})
	case i.options.Partition == "":
		var response *milvuspb.BoolResponse
		response, err = callWithRetry(ctx, i.client, i.client.service.HasPartition, &milvuspb.HasPartitionRequest{
			CollectionName: i.options.Collection, PartitionName: name,
		})
		if err == nil && !response.GetValue() {
			err = fmt.Errorf("collection %q lacks it, and --create is not set", i.options.Collection)
		}
	}
	if err != nil && i.options.Partition == "" {
		return fmt.Errorf("the partition %.255q of the export: %w; to merge its partitions, pass --partition %s",
			name, err, defaultPartitionName)
	}
	return err
}

// sendPartitionedRows starts the requests of each partition. All rows of one key go to the partition of its last row.
func (i *importer) sendPartitionedRows(ctx context.Context, decoded decodedChunk) error {
	if err := i.checkRows(decoded); err != nil {
		return err
	}
	keys, namesByKey, rowsByName := decoded.rows.Keys(), map[string]string{}, map[string][]uint32{}
	for row := range keys.Len() {
		namesByKey[string(keys.Bytes(row))] = cmp.Or(string(decoded.partitionNames.Bytes(row)), defaultPartitionName)
	}
	for row := range keys.Len() {
		name := namesByKey[string(keys.Bytes(row))]
		rowsByName[name] = append(rowsByName[name], uint32(row))
	}
	for _, name := range slices.Sorted(maps.Keys(rowsByName)) {
		// The definition lacks a partition that was created during the export.
		if err := i.preparePartition(ctx, name); err != nil {
			return err
		}
		selected := decoded.selectListedRows(rowsByName[name])
		selected.partitionName, selected.partitionNames = name, nil
		if err := i.sendRows(ctx, selected); err != nil {
			return err
		}
	}
	return nil
}
