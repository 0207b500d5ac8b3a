package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// DefaultParallelism is the default number of concurrent requests.
	DefaultParallelism = 16
	maxParallelism     = 256
	defaultChunkBytes  = 2 << 20
	// maxRequestBytes bounds the columns of a request. Their wire form can be several times larger.
	maxRequestBytes = 8 << 20
	maxCoderCount   = 16
)

// ImportOptions describes an import. A zero field selects its default.
type ImportOptions struct {
	Collection string
	// Paths name files, directories, S3 objects and S3 prefixes. They are imported in order: of two rows with one key, the later remains.
	Paths []string
	// Format defaults to that of each file's extension.
	Format Format
	// Delimiter separates the values of CSV and TSV.
	Delimiter rune
	// OpenBucket is called once for each bucket of the s3:// URLs in Paths.
	OpenBucket func(name string) (objstore.Store, error)
	// Partition receives the rows. The default is the partition that an export has stored, or the default one.
	Partition string
	// Create creates the collection, if it is absent, from the first file with a row or a stored schema, and the partitions.
	Create bool
	// KeyField, Metric, ShardCount and VectorFields define a created collection, and must agree with any other.
	KeyField, Metric string
	ShardCount       int32
	// VectorFields also names the field of a NumPy or fvecs file.
	VectorFields []string
	// FirstKey numbers the rows of the files without keys.
	FirstKey *int64
	// Replace lets a numbered row replace a stored row that has other values.
	Replace bool
	// Renames maps a column name to a field name. Ignored lists column names.
	Renames map[string]string
	Ignored []string
	// Parallelism bounds the concurrent requests.
	Parallelism int
	// RetryTimeout bounds how long one request is repeated.
	RetryTimeout time.Duration
	Observer     Observer

	chunkBytes int
	// csvTypes has the forms of the values of each CSV column, by field name.
	csvTypes map[string]cellKinds
	// isNameFound has an entry for each column of Renames and Ignored.
	isNameFound map[string]*atomic.Bool
}

func (o *ImportOptions) validate() error {
	switch {
	case len(o.Paths) == 0:
		return errors.New("no input file is named")
	case o.Parallelism < 1 || o.Parallelism > maxParallelism:
		return fmt.Errorf("--parallelism is %d, outside [1, %d]", o.Parallelism, maxParallelism)
	case !slices.Contains([]string{"", "L2", "IP", "COSINE"}, strings.ToUpper(o.Metric)):
		return fmt.Errorf("--metric is %q, expected L2, IP or COSINE", o.Metric)
	case o.Replace && o.FirstKey == nil:
		return errors.New("--replace needs --first-key; a row that has its own key always replaces the stored one")
	case o.ShardCount < 0:
		return fmt.Errorf("--shards is %d, expected a positive number", o.ShardCount)
	}
	for name, fieldName := range o.Renames {
		if fieldName == "" || slices.Contains(o.Ignored, name) {
			return fmt.Errorf("--rename has no effect on %q: its new name is empty, or --ignore names it too", name)
		}
	}
	return nil
}

// pendingWrite is a request that the cluster may not have acknowledged yet.
type pendingWrite struct {
	keyHashes    []uint64
	acknowledged chan struct{}
}

type importer struct {
	options    *ImportOptions
	client     *client
	collection *collection
	// latestCollection is set once a field has been added to collection.
	latestCollection atomic.Pointer[collection]
	// layouts has an element for each of options.Paths.
	layouts          []layout
	partitionsByPath map[string][]partition
	remote           *remoteFiles
	// pathDepths has the number of directories between each path and the argument that has led to it.
	pathDepths map[string]int
	// checkedDirectories has those that checkOutsideTable has examined.
	checkedDirectories map[string]bool
	// columnPaths has each set of NumPy columns, by its first path.
	columnPaths map[string][]string
	// scalarPaths records for each examined NumPy file whether it has one axis.
	scalarPaths map[string]bool
	// inspectedFiles has the state of each path when it was first opened.
	inspectedFiles map[string]*fileState
	// isPartitionPrepared has each partition that has been created or found.
	isPartitionPrepared map[string]bool
	checkCanceled       func() error
	totalBytes          int64
	writers             *errgroup.Group
	pending             []pendingWrite
	// numberedRowCount is the number of rows that have received sequential keys.
	numberedRowCount int64
}

// Import upserts the rows of the files, and returns how many the cluster acknowledged. It sends no row
// that follows an invalid one. Repeating an import with the same keys, complete or not, gives the result of one import.
func Import(
	ctx context.Context,
	service milvuspb.MilvusServiceClient,
	options ImportOptions,
) (rowCount int64, err error) {
	options.Parallelism, options.chunkBytes = cmp.Or(
		options.Parallelism,
		DefaultParallelism,
	), cmp.Or(
		options.chunkBytes,
		defaultChunkBytes,
	)
	if err := options.validate(); err != nil {
		return 0, err
	}
	options.isNameFound = map[string]*atomic.Bool{}
	for _, name := range slices.AppendSeq(slices.Clone(options.Ignored), maps.Keys(options.Renames)) {
		options.isNameFound[name] = &atomic.Bool{}
	}
	i := &importer{options: &options, client: newClient(service, options.RetryTimeout, options.Observer)}
	if ctx, options.Collection, err = i.client.selectDatabase(ctx, options.Collection); err != nil {
		return 0, err
	}
	i.inspectedFiles, i.checkCanceled = map[string]*fileState{}, ctx.Err
	i.columnPaths, i.scalarPaths, options.csvTypes = map[string][]string{}, map[string]bool{}, map[string]cellKinds{}
	i.pathDepths, i.checkedDirectories, i.isPartitionPrepared = map[string]int{}, map[string]bool{}, map[string]bool{}
	i.remote = &remoteFiles{options.OpenBucket, map[string]objstore.Store{}, map[string]int64{}}
	if err := i.expandPaths(ctx); err != nil {
		return 0, err
	}
	if err := i.inspectInputs(ctx); err != nil {
		return 0, err
	}
	if err := i.prepareCollection(ctx); err != nil {
		return 0, err
	}
	i.collection.omitsAddedFields = true
	if err := i.preparePartitions(ctx); err != nil {
		return 0, err
	}
	i.writers, ctx = errgroup.WithContext(ctx)
	i.writers.SetLimit(options.Parallelism)
	err = i.visitInputs(ctx, func(file *input) error { return i.importFile(ctx, file) })
	err = cmp.Or(i.writers.Wait(), err)
	if names := options.listAbsentNames(); err == nil && len(names) > 0 {
		i.client.reportNotice("--rename or --ignore names %q, and no row had such a key", names)
	}
	return i.client.progress.RowCount, err
}

// openPath opens an element of options.Paths. A download has no name once it is open, so that no failure leaves it.
func (i *importer) openPath(ctx context.Context, path string) (*input, error) {
	paths := i.columnPaths[path]
	if paths == nil {
		paths = []string{path}
	}
	localPaths := slices.Clone(paths)
	if isRemote(path) {
		directory, err := os.MkdirTemp("", "segue-import-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(directory)
		for index, url := range paths {
			if localPaths[index], err = i.remote.downloadObject(ctx, url, directory); err != nil {
				return nil, err
			}
		}
	}
	opened, err := openInput(localPaths, i.partitionsByPath[path], i.options)
	if err == nil {
		opened.paths = paths
	}
	return opened, err
}

func (i *importer) visitInputs(ctx context.Context, visit func(*input) error) error {
	for _, path := range i.options.Paths {
		file, err := i.openPath(ctx, path)
		if err == nil {
			if err = i.checkUnchanged(file); err == nil {
				err = visit(file)
			}
			// A change of the file can be the cause of err.
			err = cmp.Or(i.checkUnchanged(file), err)
			file.closeFiles()
		}
		if err != nil && i.columnPaths[path] != nil {
			return fmt.Errorf(
				"the NumPy columns in %s: %w",
				cmp.Or(strings.TrimSuffix(path, filepath.Base(path)), "."),
				err,
			)
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// decodedChunk is the rows of a chunk. Its key column is empty if the rows get sequential keys.
type decodedChunk struct {
	rows       column.Batch
	rowNumbers []int64
	fraction   float64
	// keepsStoredRows is set if no row may replace one with other values.
	keepsStoredRows bool
	// partitionNames, unless it is nil, has the partition of each row. Otherwise all go to partitionName.
	partitionNames *column.Column
	partitionName  string
}

func (i *importer) hasKeys(file *input) bool {
	return len(file.listColumns()) == 0 || file.hasColumn(i.collection.key.GetName())
}

func (i *importer) importFile(ctx context.Context, file *input) error {
	hasKeys, fileSchema := i.hasKeys(file), widenSchema(i.collection.schema)
	hasPartitionColumn := file.hasPartitionColumn(i.options.Renames)
	if hasPartitionColumn {
		fileSchema.Fields = append(fileSchema.Fields, partitionField)
	}
	nextTask := func(context.Context) (func() (decodedChunk, error), error) {
		next, err := file.readChunk(i.options.chunkBytes)
		return func() (decodedChunk, error) {
			builder := newRowBuilder(fileSchema, !hasKeys)
			builder.partitions, builder.storedSchema = file.partitions, i.collection.schema
			err := next.decodeRows(builder)
			if err == nil {
				err = narrowRows(i.collection.schema, builder.rows, builder.rowNumbers)
			}
			fraction := next.fraction * float64(file.size) / float64(i.totalBytes)
			decoded := decodedChunk{
				rows: builder.rows, rowNumbers: builder.rowNumbers, fraction: fraction,
				keepsStoredRows: !hasKeys && !i.options.Replace, partitionName: i.options.Partition,
			}
			if last := len(builder.rows) - 1; hasPartitionColumn {
				if decoded.rows = builder.rows[:last]; i.options.Partition == "" &&
					len(builder.rows[last].Data) > 0 {
					decoded.partitionNames = &builder.rows[last]
				}
			}
			return decoded, err
		}, err
	}
	sendChunk := func(decoded decodedChunk) error {
		if err := i.checkUnchanged(file); err != nil {
			return err
		}
		if !hasKeys {
			return i.sendNumberedRows(ctx, decoded)
		}
		if err := i.checkKeysNotNumbered(decoded); err != nil {
			return err
		}
		return i.sendRows(ctx, decoded)
	}
	var buffer partitionBuffer
	err := runOrdered(ctx, getCoderCount(), nextTask, func(decoded decodedChunk) error {
		if decoded.partitionNames == nil {
			if err := buffer.flushChunks(sendChunk); err != nil {
				return err
			}
			return sendChunk(decoded)
		}
		if !buffer.addChunk(decoded) {
			return nil
		}
		return buffer.flushChunks(sendChunk)
	})
	if err != nil {
		return err
	}
	return buffer.flushChunks(sendChunk)
}

func getCoderCount() int { return min(runtime.GOMAXPROCS(0)+1, maxCoderCount) }

func (c decodedChunk) selectRows(start, end int) decodedChunk {
	selected := make([]uint32, end-start)
	for index := range selected {
		selected[index] = uint32(start + index)
	}
	return c.selectListedRows(selected)
}

func (c decodedChunk) selectListedRows(rows []uint32) decodedChunk {
	selected := c
	selected.rows, selected.rowNumbers = c.rows.Select(rows), make([]int64, len(rows))
	selected.fraction = c.fraction * float64(len(rows)) / float64(len(c.rowNumbers))
	for index, row := range rows {
		selected.rowNumbers[index] = c.rowNumbers[row]
	}
	if c.partitionNames != nil {
		selected.partitionNames = new(c.partitionNames.Select(rows))
	}
	return selected
}

func getBatchBytes(rows column.Batch) (byteCount int) {
	for index := range rows {
		byteCount += len(rows[index].Data)
	}
	return byteCount
}

// sendRows validates the rows and starts their request, which follows every earlier request with a common key.
func (i *importer) sendRows(ctx context.Context, decoded decodedChunk) error {
	rowCount := len(decoded.rowNumbers)
	if rowCount == 0 {
		return nil
	}
	if decoded.partitionNames != nil {
		return i.sendPartitionedRows(ctx, decoded)
	}
	if rowCount > 1 && getBatchBytes(decoded.rows) > maxRequestBytes {
		if err := i.sendRows(ctx, decoded.selectRows(0, rowCount/2)); err != nil {
			return err
		}
		return i.sendRows(ctx, decoded.selectRows(rowCount/2, rowCount))
	}
	request, err := i.encodeRequest(decoded)
	if err != nil {
		return err
	}
	i.pending = slices.DeleteFunc(i.pending, func(write pendingWrite) bool {
		select {
		case <-write.acknowledged:
			return true
		default:
			return false
		}
	})
	earlierWrites, write := slices.Clone(i.pending), pendingWrite{hashKeys(decoded.rows.Keys()), make(chan struct{})}
	i.pending = append(i.pending, write)
	// Only the request needs memory from here on.
	decoded.rows = nil
	i.writers.Go(func() error {
		for _, earlier := range earlierWrites {
			if hasCommonHash(earlier.keyHashes, write.keyHashes) {
				if err := waitForWrite(ctx, earlier); err != nil {
					return err
				}
			}
		}
		if err := i.upsertRows(ctx, request, decoded.keepsStoredRows); err != nil {
			return err
		}
		close(write.acknowledged)
		i.client.addProgress(rowCount, decoded.fraction)
		return nil
	})
	return nil
}

func (i *importer) upsertRows(ctx context.Context, request *milvuspb.UpsertRequest, keepsStoredRows bool) error {
	// Without a key, a resend would undo the writes that have followed an applied attempt.
	ctx = metadata.AppendToOutgoingContext(ctx, "idempotency-key", rand.Text())
	if keepsStoredRows {
		// Another client can write a key after this import has read it.
		ctx = metadata.AppendToOutgoingContext(ctx, milvusapi.KeepStoredRowsHeader, "true")
	}
	err := i.upsertAcrossAddedFields(ctx, request)
	switch {
	case isAlreadyExists(err):
		return fmt.Errorf("another write has stored other values under a key that this import has assigned; %s",
			numberingRemedy)
	case err != nil:
		return fmt.Errorf("write to collection %q: %w", i.options.Collection, err)
	}
	return nil
}

func waitForWrite(ctx context.Context, write pendingWrite) error {
	select {
	case <-write.acknowledged:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkRows applies the cluster's validation, so that an error has the row number in the file.
func (i *importer) checkRows(decoded decodedChunk) error {
	if invalid := schema.CheckRows(i.collection.schema, decoded.rows); invalid != nil {
		return &RowError{
			decoded.rowNumbers[invalid.Row],
			fmt.Errorf("field %q: %w", invalid.FieldName, invalid.Err),
		}
	}
	return nil
}

func (i *importer) encodeRequest(decoded decodedChunk) (*milvuspb.UpsertRequest, error) {
	if err := i.checkRows(decoded); err != nil {
		return nil, err
	}
	fieldsData, err := milvusapi.EncodeRows(i.collection.schema, decoded.rows)
	if err != nil {
		return nil, err
	}
	return &milvuspb.UpsertRequest{
		CollectionName:  i.collection.description.GetCollectionName(),
		SchemaTimestamp: i.collection.description.GetUpdateTimestamp(),
		PartitionName:   decoded.partitionName,
		FieldsData:      fieldsData,
		NumRows:         uint32(len(decoded.rowNumbers)),
	}, nil
}
