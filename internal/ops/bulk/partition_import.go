package bulk

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/model/column"
)

// maxBufferedChunkCount bounds the chunks whose rows are grouped by partition.
const maxBufferedChunkCount = 32

// hasPartitionColumn reports whether the name of partitionField means a row's partition. Another program can have
// rewritten an export without its definition. In JSON Lines with a definition that lists none, it is a dynamic key,
// unless it is a target of renames.
func (l *layout) hasPartitionColumn(renames map[string]string) bool {
	if l.format == JSONLines {
		return l.definition == nil || len(l.definition.Partitions) > 0 ||
			slices.Contains(slices.Collect(maps.Values(renames)), partitionField.GetName())
	}
	return l.hasColumn(partitionField.GetName())
}

// getPartitionName returns "" for the default partition, which a collection with a partition key accepts too.
func getPartitionName(names *column.Column, row int) string {
	if name := names.Bytes(row); string(name) != defaultPartitionName {
		return string(name)
	}
	return ""
}

// partitionBuffer joins consecutive chunks. A request has one partition, so a chunk with many would need small ones.
type partitionBuffer struct {
	chunk      decodedChunk
	chunkCount int
	isListed   map[string]bool
}

// addChunk reports whether the buffer has a chunk for each of its partitions, or is at its limit.
func (b *partitionBuffer) addChunk(added decodedChunk) (isFull bool) {
	if b.chunkCount++; b.chunkCount == 1 {
		b.chunk, b.isListed = added, map[string]bool{}
	} else {
		appendRows(b.chunk.rows, added.rows)
		b.chunk.rowNumbers = append(b.chunk.rowNumbers, added.rowNumbers...)
		b.chunk.fraction += added.fraction
	}
	for row := range added.rowNumbers {
		if b.isListed[getPartitionName(added.partitionNames, row)] = true; b.chunkCount > 1 {
			b.chunk.partitionNames.AppendRow(added.partitionNames, row)
		}
	}
	return b.chunkCount >= min(len(b.isListed), maxBufferedChunkCount) ||
		getBatchBytes(b.chunk.rows) >= maxBufferedChunkCount*defaultChunkBytes
}

// flushChunks passes the buffered rows, if there are any, to send.
func (b *partitionBuffer) flushChunks(send func(decodedChunk) error) error {
	if b.chunkCount == 0 {
		return nil
	}
	joined := b.chunk
	*b = partitionBuffer{}
	return send(joined)
}

// preparePartitions creates the partitions of an import with --create. Without it, they must exist before the first row.
func (i *importer) preparePartitions(ctx context.Context) error {
	names := []string{i.options.Partition}
	if name := partitionField.GetName(); i.options.Partition == "" && i.options.Renames[name] == "" &&
		!slices.Contains(i.options.Ignored, name) {
		for _, file := range i.layouts {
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
		return fmt.Errorf("the partition %.255q of the file: %w; to merge its partitions, pass --ignore '%s'",
			name, err, partitionField.GetName())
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
		namesByKey[string(keys.Bytes(row))] = getPartitionName(decoded.partitionNames, row)
	}
	for row := range keys.Len() {
		name := namesByKey[string(keys.Bytes(row))]
		// The definition lacks a partition that was created during the export.
		if err := i.preparePartition(ctx, name); err != nil {
			return &RowError{Row: decoded.rowNumbers[row], Err: err}
		}
		rowsByName[name] = append(rowsByName[name], uint32(row))
	}
	for _, name := range slices.Sorted(maps.Keys(rowsByName)) {
		selected := decoded.selectListedRows(rowsByName[name])
		selected.partitionName, selected.partitionNames = name, nil
		if err := i.sendRows(ctx, selected); err != nil {
			return err
		}
	}
	return nil
}
