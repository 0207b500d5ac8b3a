package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/milvusapi"
)

const (
	firstPageRows   = 256
	targetPageBytes = 8 << 20
)

// ExportOptions describes an export. A zero field selects its default.
type ExportOptions struct {
	Collection, Path string
	// Format defaults to that of the extension of Path.
	Format Format
	// VectorField is the field of a NumPy or fvecs file. The default is the only vector field.
	VectorField string
	// RetryTimeout bounds how long one request is repeated.
	RetryTimeout time.Duration
	Observer     Observer
}

// sink writes one output file.
type sink interface {
	// encodeRows may run concurrently. The functions that it returns are called in the order of the rows.
	encodeRows(rows column.Batch) (writeRows func() error, err error)
	finishFile() error
}

// Export writes the rows of a collection in ascending key order, and returns their number. The file
// appears under its name only when it is complete and durable.
func Export(ctx context.Context, service milvuspb.MilvusServiceClient, options ExportOptions) (rowCount int64, err error) {
	format, err := resolveFormat(options.Format, options.Path)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", options.Path, err)
	}
	c := newClient(service, options.RetryTimeout, options.Observer)
	source, err := c.describeCollection(ctx, options.Collection)
	if err != nil {
		return 0, err
	}
	definitionText, err := c.readDefinition(ctx, source)
	if err != nil {
		return 0, err
	}
	err = writeFileAtomically(options.Path, func(file *os.File) (err error) {
		var output sink
		switch format {
		case Parquet:
			output, err = newParquetSink(file, source.schema, definitionText)
		case JSONLines:
			output = &jsonSink{file, source.schema}
		default:
			if output, err = newVectorSink(file, format, source.schema, options.VectorField); err == nil {
				c.reportNotice("%s holds one vector field in ascending key order, without the keys and other fields", format)
			}
		}
		if err == nil {
			err = c.copyRows(ctx, source, output)
		}
		if err == nil {
			err = output.finishFile()
		}
		if err != nil || format != JSONLines {
			return err
		}
		return writeFileAtomically(options.Path+definitionSuffix, func(file *os.File) error {
			_, err := file.Write(append(definitionText, '\n'))
			return err
		})
	})
	return c.progress.RowCount, err
}

// copyRows reads pages that each start after the last key of the previous one. Compaction and
// conversion change no key, so no row is repeated or skipped.
func (c *client) copyRows(ctx context.Context, source *collection, output sink) error {
	name := source.description.GetCollectionName()
	statistics, err := callWithRetry(ctx, c, c.service.GetCollectionStatistics, &milvuspb.GetCollectionStatisticsRequest{CollectionName: name})
	if err != nil {
		return err
	}
	expectedRowCount := 1
	for _, pair := range statistics.GetStats() {
		if count, _ := strconv.Atoi(pair.GetValue()); pair.GetKey() == "row_count" {
			expectedRowCount = max(count, 1)
		}
	}
	var previous column.Batch
	limit, isComplete := firstPageRows, false
	nextTask := func(ctx context.Context) (func() (func() error, error), error) {
		if isComplete {
			return nil, errNoMoreTasks
		}
		var keys *column.Column
		if previous != nil {
			keys = previous.Keys()
		}
		rows, err := c.queryRows(ctx, source, ">", keys, previous.Len()-1, limit)
		// A page of unusually long rows can exceed the limit of a result.
		for limit > 1 && isRefusal(err, milvusapi.ErrInvalid) {
			limit = max(limit/8, 1)
			rows, err = c.queryRows(ctx, source, ">", keys, previous.Len()-1, limit)
		}
		if err != nil {
			return nil, fmt.Errorf("read collection %q: %w", name, err)
		}
		if rows.Len() == 0 {
			return nil, errNoMoreTasks
		}
		previous, isComplete, limit = rows, rows.Len() < limit, getChunkRowCount(targetPageBytes, getBatchBytes(rows)/rows.Len())
		return func() (func() error, error) {
			writeRows, err := output.encodeRows(rows)
			return func() error {
				defer c.addProgress(rows.Len(), float64(rows.Len())/float64(expectedRowCount))
				return writeRows()
			}, err
		}, nil
	}
	if err := runOrdered(ctx, getCoderCount(), nextTask, func(writeRows func() error) error { return writeRows() }); err != nil {
		return err
	}
	current, err := c.describeCollection(ctx, name)
	if err == nil && current.description.GetCollectionID() != source.description.GetCollectionID() {
		err = fmt.Errorf("collection %q was replaced during the export", name)
	}
	return err
}

// writeFileAtomically passes a temporary file to write, and renames it to path if write succeeds.
func writeFileAtomically(path string, write func(*os.File) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s has mode %s, expected a regular file", path, info.Mode())
	}
	temporaryPath := fmt.Sprintf("%s.%08x.partial", path, rand.Uint32())
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
