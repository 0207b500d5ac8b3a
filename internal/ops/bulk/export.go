package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	firstPageRows     = 256
	targetPageBytes   = 8 << 20
	exportParallelism = 6
)

// ExportOptions describes an export. A zero field selects its default.
type ExportOptions struct {
	Collection, Path string
	// Partition selects the rows of one named partition.
	Partition string
	// Format defaults to that of the extension of Path.
	Format Format
	// VectorField is the field of a NumPy or fvecs file. The default is the only vector field.
	VectorField string
	// RetryTimeout bounds how long one request is repeated.
	RetryTimeout time.Duration
	Observer     Observer
}

// errFirstPartition ends an export whose file lacks partitionField.
var errFirstPartition = errors.New("the collection has got its first named partition")

// sink writes one output file.
type sink interface {
	// encodeRows may run concurrently. The functions that it returns are called in the order of the rows.
	encodeRows(rows column.Batch) (writeRows func() error, err error)
	finishFile() error
}

// Export writes the rows of a collection in ascending key order, and returns their number. The file
// appears under its name only when it is complete and durable.
func Export(
	ctx context.Context,
	service milvuspb.MilvusServiceClient,
	options ExportOptions,
) (rowCount int64, err error) {
	format, err := resolveFormat(options.Format, options.Path)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", options.Path, err)
	}
	if options.VectorField != "" && format != NumPy && format != Fvecs {
		return 0, fmt.Errorf("--vector-field applies to npy and fvecs; a %s file has every field", format)
	}
	if info, err := os.Lstat(options.Path); err == nil && info.Mode()&os.ModeSymlink != 0 {
		if options.Path, err = filepath.EvalSymlinks(options.Path); err != nil {
			return 0, fmt.Errorf("resolve the symbolic link %s: %w", info.Name(), err)
		}
	}
	c := newClient(service, options.RetryTimeout, options.Observer)
	if ctx, options.Collection, err = c.selectDatabase(ctx, options.Collection); err != nil {
		return 0, err
	}
	for {
		if rowCount, err = c.exportFile(ctx, format, options); !errors.Is(err, errFirstPartition) {
			return rowCount, err
		}
		c.reportNotice("%v, so the export starts again", err)
		c.progress = Progress{}
	}
}

func (c *client) exportFile(ctx context.Context, format Format, options ExportOptions) (rowCount int64, err error) {
	source, err := c.describeCollection(ctx, options.Collection)
	if err != nil {
		return 0, err
	}
	if err := c.selectPartitions(ctx, source, options.Partition); err != nil {
		return 0, err
	}
	stored, err := c.readDefinition(ctx, source)
	if err != nil {
		return 0, err
	}
	e := &exporter{client: c, source: source, hasAllFields: format == Parquet || format == JSONLines}
	fileSchema := widenSchema(source.schema)
	if e.hasAllFields {
		if e.maskedKeys, err = c.listMaskedKeys(ctx, source); err != nil {
			return 0, err
		}
		if stored.Partitions = source.listPartitions(); len(stored.Partitions) > 0 {
			e.hasPartitionColumn, fileSchema.Fields = true, append(fileSchema.Fields, partitionField)
		}
	}
	definitionText, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return 0, err
	}
	writeRows := func(file *os.File) (err error) {
		var output sink
		switch format {
		case Parquet:
			output = newParquetSink(file, fileSchema, definitionText)
		case JSONLines:
			output = &jsonSink{file, fileSchema}
		default:
			if output, err = newVectorSink(file, format, fileSchema, options.VectorField); err == nil {
				c.reportNotice(
					"%s holds one vector field in ascending key order, without the keys and other fields",
					format,
				)
			}
		}
		if err == nil {
			e.output = output
			err = e.copyRows(ctx)
		}
		if err == nil {
			err = output.finishFile()
		}
		return err
	}
	files := []outputFile{{options.Path, writeRows}}
	if format == JSONLines {
		files = append(files, outputFile{options.Path + definitionSuffix, func(file *os.File) error {
			_, err := file.Write(append(definitionText, '\n'))
			return err
		}})
	}
	err = replaceFiles(files)
	return c.progress.RowCount, err
}

// exporter divides the key space into adjacent ranges of about one page, and reads them concurrently.
// Compaction and conversion change no key, so no row is repeated or skipped.
type exporter struct {
	client           *client
	source           *collection
	output           sink
	expectedRowCount int
	// hasAllFields is false for a file of vectors.
	hasAllFields, hasPartitionColumn bool
	maskedKeys                       []string
	// pageRowCount follows the size of the rows that were read last.
	pageRowCount atomic.Int64
	// unplanned is the keys after the last planned range.
	unplanned keyRange
	isPlanned bool
}

// page is the first rows of a range.
type page struct {
	rowCount  int
	writeRows func() error
	// remainder is the rest of the range, or nil if that has no row.
	remainder *keyRange
}

func (e *exporter) planRange(ctx context.Context) (func() (page, error), error) {
	if e.isPlanned {
		return nil, errNoMoreTasks
	}
	limit := int(e.pageRowCount.Load())
	lastKey, err := e.client.findKeyAt(ctx, e.source, e.unplanned, limit-1)
	keys := keyRange{above: e.unplanned.above, atMost: lastKey}
	e.unplanned.above, e.isPlanned = lastKey, lastKey == nil
	return func() (page, error) { return e.encodePage(ctx, keys, limit) }, err
}

// readPage also returns the keys that the page covers, which can include those of rows that have since been deleted.
func (e *exporter) readPage(
	ctx context.Context, keys keyRange, limit int,
) (rows column.Batch, coveredKeys column.Column, hasMore bool, err error) {
	if e.hasPartitionColumn {
		return e.client.readPartitionedPage(ctx, e.source, keys, limit)
	}
	rows, hasMore, err = e.client.readPage(ctx, e.source, keys, limit)
	if err != nil || rows.Len() == 0 {
		return nil, coveredKeys, false, err
	}
	if e.hasAllFields && len(e.source.listPartitions()) > 0 {
		return nil, coveredKeys, false, errFirstPartition
	}
	return rows, *rows.Keys(), hasMore, nil
}

func (e *exporter) encodePage(ctx context.Context, keys keyRange, limit int) (page, error) {
	readPage := e.readPage
	if len(e.maskedKeys) > 0 {
		readPage = e.readMaskedPage
	}
	rows, coveredKeys, hasMore, err := readPage(ctx, keys, limit)
	if err != nil || coveredKeys.Len() == 0 {
		return page{}, err
	}
	result := page{rowCount: rows.Len()}
	if keys.above = getKey(&coveredKeys, coveredKeys.Len()-1); hasMore && !proto.Equal(keys.above, keys.atMost) {
		result.remainder = &keys
	}
	if rows.Len() == 0 {
		return result, nil
	}
	if _, isJSONLines := e.output.(*jsonSink); isJSONLines && e.hasPartitionColumn {
		if err := checkPartitionKeyUnused(e.source, rows); err != nil {
			return page{}, err
		}
	}
	e.pageRowCount.Store(int64(getChunkRowCount(targetPageBytes, getBatchBytes(rows)/rows.Len())))
	if err := removeRepeatedKeys(e.source.schema, rows); err != nil {
		return page{}, err
	}
	widenRows(e.source.schema, rows)
	result.writeRows, err = e.output.encodeRows(rows)
	return result, err
}

// newExportRowError describes a row that a file cannot represent.
func newExportRowError(rows column.Batch, row int, format string, arguments ...any) error {
	key := fmt.Sprintf("%.255q", rows.Keys().Bytes(row))
	if rows.Keys().Width > 0 {
		key = strconv.FormatInt(rows.Keys().Int64(row), 10)
	}
	return fmt.Errorf("the row with the key %s %s", key, fmt.Sprintf(format, arguments...))
}

// removeRepeatedKeys makes the JSON values importable: a stored row can repeat a key, and a write cannot.
func removeRepeatedKeys(collectionSchema *seguepb.Schema, rows column.Batch) error {
	for index, stored := range rows {
		field := schema.FindField(collectionSchema, stored.FieldID)
		if field.GetType() != schema.TypeJSON {
			continue
		}
		values := schema.NewColumn(field)
		for row := range stored.Len() {
			text, err := jsonvalue.RemoveRepeatedKeys(stored.Bytes(row))
			if err != nil {
				return newFieldError(field, err)
			}
			values.Append(text)
		}
		values.Nulls = stored.Nulls
		rows[index] = values
	}
	return nil
}

// writeRange also reads the rest of a range that has grown since it was planned, or has very long rows.
func (e *exporter) writeRange(ctx context.Context, next page) (err error) {
	for err == nil {
		if next.rowCount > 0 {
			if err := next.writeRows(); err != nil {
				return err
			}
		}
		if e.client.addProgress(
			next.rowCount,
			float64(next.rowCount)/float64(e.expectedRowCount),
		); next.remainder == nil {
			return nil
		}
		next, err = e.encodePage(ctx, *next.remainder, int(e.pageRowCount.Load()))
	}
	return err
}

func (e *exporter) copyRows(ctx context.Context) error {
	c, source := e.client, e.source
	name := source.description.GetCollectionName()
	statistics, err := callWithRetry(
		ctx,
		c,
		c.service.GetCollectionStatistics,
		&milvuspb.GetCollectionStatisticsRequest{CollectionName: name},
	)
	if err != nil {
		return err
	}
	expectedRowCount := 1
	for _, pair := range statistics.GetStats() {
		if count, _ := strconv.Atoi(pair.GetValue()); pair.GetKey() == "row_count" {
			expectedRowCount = max(count, 1)
		}
	}
	if source.partitionName != "" {
		rowCount, err := c.countRows(ctx, source, "")
		if err != nil {
			return err
		}
		expectedRowCount = max(int(rowCount), 1)
	}
	e.expectedRowCount = expectedRowCount
	e.pageRowCount.Store(firstPageRows)
	if err := runOrdered(
		ctx,
		exportParallelism,
		e.planRange,
		func(next page) error { return e.writeRange(ctx, next) },
	); err != nil {
		return err
	}
	current, err := c.describeCollection(ctx, name)
	if err == nil && current.description.GetCollectionID() != source.description.GetCollectionID() {
		err = fmt.Errorf("collection %q was replaced during the export", name)
	}
	return err
}
