package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// transferConcurrency bounds the files that a task downloads or uploads at a time.
const transferConcurrency = 4

// attempt is one execution of a task.
type attempt struct {
	*worker
	task    *seguepb.Task
	schema  *seguepb.Schema
	threads *threadPool
	files   *filecache.Group
	// pacer is nil for a flush.
	pacer objstore.Pacer

	// The codecs of task.write_generation. A training or a copy has none.
	segmentCodec   segment.Codec
	indexCodec     index.Codec
	tombstoneCodec tombstone.Codec

	inputMutex sync.Mutex
	openInputs []openInput
}

type openInput struct {
	reference *seguepb.FileReference
	file      *filecache.File
}

// prepareTask refuses, before any data is transferred, a task that this node cannot or may not run.
func (a *attempt) prepareTask(ctx context.Context) error {
	if attemptID := a.task.GetAttemptId(); attemptID == "" || strings.Contains(attemptID, "/") {
		return fmt.Errorf("%w: attempt_id is %q, expected a nonempty name without a slash", ErrInvalidTask, attemptID)
	}
	if a.task.GetRehearsal() != nil && a.task.GetRewrite() == nil {
		return fmt.Errorf("%w: rehearsal is set, and the operation is no rewrite", ErrInvalidTask)
	}
	if depth := a.task.GetRewrite().GetPartitionDepth(); depth > maxPartitionDepth {
		return fmt.Errorf("%w: partition_depth is %d, expected at most %d", ErrInvalidTask, depth, maxPartitionDepth)
	}
	if a.task.GetCollection().GetId() == 0 {
		return fmt.Errorf("%w: collection.id is 0", ErrInvalidTask)
	}
	if a.task.GetCopy() == nil && schema.FindPrimaryKey(a.schema) == nil {
		return fmt.Errorf("%w: collection.schema has no primary key", ErrInvalidTask)
	}
	if a.task.GetCopy() == nil && a.task.GetTrain() == nil {
		if hashRange := a.task.GetShard().GetRange(); hashRange.GetStart() >= hashRange.GetEnd() {
			return fmt.Errorf(
				"%w: shard.range [%d, %d) is empty",
				ErrInvalidTask,
				hashRange.GetStart(),
				hashRange.GetEnd(),
			)
		}
		if err := a.selectOutputCodecs(); err != nil {
			return err
		}
	}
	if a.task.GetRewrite() != nil || a.task.GetMergeTombstones() != nil {
		if err := a.checkInputVersions(); err != nil {
			return err
		}
	}
	return a.env.Gate.CheckWriteGeneration(ctx, a.task.GetWriteGeneration())
}

func (a *attempt) selectOutputCodecs() (err error) {
	codecs, generation := a.env.Codecs, cmp.Or(a.task.GetRehearsal().GetGeneration(), a.task.GetWriteGeneration())
	if a.segmentCodec, err = codecs.Segments.FindForGeneration(generation); err != nil {
		return err
	}
	if a.indexCodec, err = codecs.Indexes.FindForGeneration(generation); err != nil {
		return err
	}
	a.tombstoneCodec, err = codecs.Tombstones.FindForGeneration(generation)
	return err
}

func (a *attempt) checkInputVersions() error {
	ranges := a.env.Codecs.GetRanges()
	for _, file := range catalog.ListFiles(a.task.GetInputs()) {
		kind := format.Kind(file.GetKind())
		versions := ranges[kind.String()]
		if err := (format.Range{Min: versions.GetMin(), Max: versions.GetMax()}).Check(
			kind,
			file.GetVersion(),
		); err != nil {
			return fmt.Errorf("%s: %w", file.GetKey(), err)
		}
	}
	return nil
}

// isInShard reports whether key belongs to the task's shard.
func (a *attempt) isInShard(key []byte) bool {
	return schema.ContainsHash(a.task.GetShard().GetRange(), schema.HashKey(key))
}

// mapInput returns a verified input file, which is valid until releaseInputs.
func (a *attempt) mapInput(ctx context.Context, reference *seguepb.FileReference) (*filecache.File, error) {
	defer a.threads.timers.download.startOperation()()
	file, err := a.files.Open(ctx, reference, a.pacer)
	if err != nil {
		return nil, err
	}
	a.inputMutex.Lock()
	defer a.inputMutex.Unlock()
	a.openInputs = append(a.openInputs, openInput{reference, file})
	return file, nil
}

// verifyInputs returns taskError, unless an input has changed in the cache since it was opened. The outputs would
// have valid checksums for the wrong bytes, and a decoder's error would blame the bucket.
func (a *attempt) verifyInputs(ctx context.Context, taskError error) error {
	if taskError != nil && !errors.Is(taskError, format.ErrCorrupt) {
		return cmp.Or(a.files.GetDamage(), taskError)
	}
	err := a.threads.runWithoutSlot(func() error { return a.files.VerifyFiles(ctx) })
	return cmp.Or(err, taskError)
}

// releaseInputs unmaps the inputs and removes them from the cache.
func (a *attempt) releaseInputs() {
	for _, input := range a.openInputs {
		a.env.Cache.Remove(input.reference)
		input.file.Close()
	}
}

// loadCodebook leaves the file in the cache, because every task of the collection needs it. It draws
// on the budget after the download: a flush that needs the same file waits for that download, and
// must not wait for the budget.
func (a *attempt) loadCodebook(
	ctx context.Context,
	reference *seguepb.CodebookReference,
) (decoded *ivf.Codebook, err error) {
	var downloadedBytes atomic.Int64
	file, err := a.files.Open(ctx, reference.GetFile(), func(_ context.Context, byteCount int) error {
		downloadedBytes.Add(int64(byteCount))
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := a.acquireBudget(ctx, int(downloadedBytes.Load())); err != nil {
		return nil, err
	}
	err = a.threads.runJob(ctx, func() error {
		stored, err := codebook.Decode(file.Data)
		if err == nil {
			decoded = ivf.NewCodebook(stored)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", reference.GetFile().GetKey(), err)
	}
	if dimension := int(
		schema.FindField(a.schema, reference.GetFieldId()).GetDimension(),
	); decoded.Dimension() != dimension {
		return nil, format.NewCorruptError(
			format.KindCodebook,
			"%s has dimension %d, expected %d",
			reference.GetFile().GetKey(),
			decoded.Dimension(),
			dimension,
		)
	}
	return decoded, nil
}

func (a *attempt) acquireBudget(ctx context.Context, byteCount int) error {
	if a.pacer == nil || byteCount == 0 {
		return nil
	}
	return a.pacer(ctx, byteCount)
}

// output is an encoded file that is not stored yet.
type output struct {
	reference *seguepb.FileReference
	data      []byte
}

func (a *attempt) formatOutputKey(suffix string) string {
	if a.task.GetRehearsal() != nil {
		suffix += catalog.RehearsalSuffix
	}
	return catalog.FormatDataKey(a.task.GetCollection().GetId(), a.task.GetAttemptId(), suffix)
}

func (a *attempt) newOutput(suffix string, kind format.Kind, version format.Version, data []byte) output {
	return output{catalog.NewFileReference(a.formatOutputKey(suffix), kind, version, data), data}
}

// uploadOutputs returns nil only if the bucket holds exactly the data of each output.
func (a *attempt) uploadOutputs(ctx context.Context, outputs ...output) error {
	defer a.threads.timers.upload.startOperation()()
	return runConcurrently(ctx, len(outputs), 2*transferConcurrency, func(ctx context.Context, index int) error {
		key := outputs[index].reference.GetKey()
		if err := objstore.Create(ctx, a.env.Store, key, outputs[index].data, a.pacer); err != nil {
			return fmt.Errorf("upload %s: %w", key, err)
		}
		return nil
	})
}
