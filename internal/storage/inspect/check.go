package inspect

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	checkConcurrency = 16
	checkBufferBytes = 8 << 20
)

// Problem is an object that the cluster needs and cannot read.
type Problem struct {
	Key     string `json:"key"`
	Missing bool   `json:"missing"`
	Error   string `json:"error"`
}

func newProblem(key string, err error) Problem {
	return Problem{Key: key, Missing: errors.Is(err, objstore.ErrNotFound), Error: err.Error()}
}

// Result is the outcome of CheckBucket.
type Result struct {
	VerifiedObjectCount int       `json:"verified_object_count"`
	VerifiedBytes       uint64    `json:"verified_bytes"`
	Problems            []Problem `json:"problems"`
	// UnreferencedKeys lists the collection objects that no record names. In a running cluster these
	// include the outputs of running tasks.
	UnreferencedKeys []string `json:"unreferenced_keys"`
}

type checker struct {
	store   objstore.Store
	catalog *catalog.Catalog
	mutex   sync.Mutex
	result  Result
}

// CheckBucket verifies every record, every referenced file and every untrimmed log chunk. The cluster may
// be running: an absent object is a problem only if it is still needed after its absence was seen.
func CheckBucket(ctx context.Context, store objstore.Store) (*Result, error) {
	c := &checker{store: store, catalog: catalog.New(store), result: Result{Problems: []Problem{}, UnreferencedKeys: []string{}}}
	cluster, err := c.catalog.ReadCluster(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the cluster record: %w", err)
	}
	// The listing precedes the references, so a file that was committed meanwhile is not unreferenced.
	objects, err := objstore.List(ctx, store, catalog.CollectionsPrefix, "", 0)
	if err != nil {
		return nil, fmt.Errorf("list the collections: %w", err)
	}
	directory, err := c.catalog.ReadDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the directory: %w", err)
	}
	collectionIDs := slices.AppendSeq(slices.Clone(directory.GetDroppedCollectionIds()), maps.Values(directory.GetCollections()))
	for _, snapshot := range directory.GetSnapshots() {
		collectionIDs = append(collectionIDs, snapshot.GetCollection().GetId())
	}
	slices.Sort(collectionIDs)
	referencesByID := map[uint64]*references{}
	for _, id := range slices.Compact(collectionIDs) {
		if referencesByID[id], err = readReferences(ctx, store, directory, id); err != nil {
			return nil, err
		}
	}
	for _, object := range objects {
		r := referencesByID[parseCollectionID(object.Key)]
		if r == nil || !r.dropped && !r.known[object.Key] && r.required[object.Key] == nil {
			c.result.UnreferencedKeys = append(c.result.UnreferencedKeys, object.Key)
		}
	}
	for id, r := range referencesByID {
		if err := c.checkCollection(ctx, id, r); err != nil {
			return nil, err
		}
	}
	for log := range cluster.GetLogCount() {
		if err := c.checkLog(ctx, log); err != nil {
			return nil, fmt.Errorf("check log %d: %w", log, err)
		}
	}
	slices.SortFunc(c.result.Problems, func(left, right Problem) int { return strings.Compare(left.Key, right.Key) })
	return &c.result, nil
}

// parseCollectionID returns the collection of a key, or 0.
func parseCollectionID(key string) (collectionID uint64) {
	if _, err := fmt.Sscanf(key, catalog.CollectionsPrefix+"%d/", &collectionID); err != nil {
		return 0
	}
	return collectionID
}

// verifyAll runs verify for each key, and returns the damaged objects.
func (c *checker) verifyAll(ctx context.Context, keys []string, verify func(context.Context, string) (sizeBytes uint64, err error)) ([]Problem, error) {
	var problems []Problem
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkConcurrency)
	for _, key := range keys {
		group.Go(func() error {
			sizeBytes, err := verify(ctx, key)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			switch {
			case err == nil:
				c.result.VerifiedObjectCount++
				c.result.VerifiedBytes += sizeBytes
			case isDamaged(err):
				problems = append(problems, newProblem(key, err))
			default:
				return fmt.Errorf("read %s: %w", key, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return problems, err
}

func (c *checker) checkCollection(ctx context.Context, collectionID uint64, r *references) error {
	problems, err := c.verifyAll(ctx, slices.Collect(maps.Keys(r.required)), func(ctx context.Context, key string) (uint64, error) {
		return r.required[key].GetSizeBytes(), c.verifyFile(ctx, r.required[key])
	})
	if err != nil || len(problems)+len(r.problems) == 0 {
		return err
	}
	directory, err := c.catalog.ReadDirectory(ctx)
	if err != nil {
		return err
	}
	current, err := readReferences(ctx, c.store, directory, collectionID)
	if err != nil {
		return err
	}
	problems = slices.DeleteFunc(problems, func(problem Problem) bool { return problem.Missing && current.required[problem.Key] == nil })
	c.result.Problems = slices.Concat(c.result.Problems, problems, current.problems)
	return nil
}

// verifyFile compares a file with the size and the checksum of its reference, in bounded memory.
func (c *checker) verifyFile(ctx context.Context, file *seguepb.FileReference) error {
	kind := format.Kind(file.GetKind())
	// The extra byte detects an object that is longer than its reference.
	buffer := make([]byte, min(file.GetSizeBytes(), checkBufferBytes)+1)
	var checksum uint32
	var offset uint64
	for {
		byteCount, err := objstore.ReadRange(ctx, c.store, file.GetKey(), int64(offset), buffer)
		if err != nil {
			return err
		}
		if byteCount == len(buffer) && offset+uint64(byteCount) <= file.GetSizeBytes() {
			// The last byte is read again, so no range starts at the end of the object.
			checksum, offset = format.UpdateChecksum(checksum, buffer[:byteCount-1]), offset+uint64(byteCount-1)
			continue
		}
		if offset+uint64(byteCount) != file.GetSizeBytes() {
			return format.NewCorruptError(kind, "the size differs from the referenced %d bytes", file.GetSizeBytes())
		}
		if checksum = format.UpdateChecksum(checksum, buffer[:byteCount]); checksum != file.GetChecksum() {
			return format.NewCorruptError(kind, "the checksum is %08x, expected %08x", checksum, file.GetChecksum())
		}
		return nil
	}
}

// checkLog verifies that the chunks from the trim point to the last listed one are present and intact.
func (c *checker) checkLog(ctx context.Context, log uint32) error {
	objects, err := objstore.List(ctx, c.store, catalog.FormatLogPrefix(log), "", 0)
	if err != nil {
		return err
	}
	next, err := c.catalog.ReadTrimPoint(ctx, log)
	if err != nil {
		return err
	}
	var keys []string
	for _, object := range objects {
		sequence, err := catalog.ParseChunkKey(object.Key)
		if err != nil || sequence < next {
			continue
		}
		if sequence > next {
			// The first key of a gap stands for all of it.
			keys = append(keys, catalog.FormatChunkKey(log, next))
		}
		keys, next = append(keys, object.Key), sequence+1
	}
	problems, err := c.verifyAll(ctx, keys, func(ctx context.Context, key string) (uint64, error) {
		data, _, err := objstore.Read(ctx, c.store, key)
		if err != nil {
			return 0, err
		}
		index, _, err := chunk.Decode(data)
		if err == nil && catalog.FormatChunkKey(index.Log, index.Sequence) != key {
			err = format.NewCorruptError(format.KindChunk, "it holds sequence %d of log %d", index.Sequence, index.Log)
		}
		return uint64(len(data)), err
	})
	if err != nil || len(problems) == 0 {
		return err
	}
	trimPoint, err := c.catalog.ReadTrimPoint(ctx, log)
	for _, problem := range problems {
		if problem.Key >= catalog.FormatChunkKey(log, trimPoint) {
			c.result.Problems = append(c.result.Problems, problem)
		}
	}
	return err
}
