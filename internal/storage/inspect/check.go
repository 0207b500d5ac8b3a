// Package inspect reads a bucket directly, without a running cluster. It never writes.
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

const checkConcurrency = 16

// Problem is an object that the cluster needs and cannot read.
type Problem struct {
	Key     string `json:"key"`
	Missing bool   `json:"missing"`
	Error   string `json:"error"`
}

// isDamaged reports whether err is a property of an object, and not a failure of the store.
func isDamaged(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) ||
		errors.Is(err, format.ErrUnsupportedVersion)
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
	keysByID := map[uint64][]string{}
	for _, object := range objects {
		collectionID := catalog.ParseCollectionID(object.Key)
		keysByID[collectionID] = append(keysByID[collectionID], object.Key)
	}
	for _, collectionID := range catalog.ListCollectionIDs(directory) {
		if err := c.checkCollection(ctx, directory, collectionID, keysByID[collectionID]); err != nil {
			return nil, err
		}
		delete(keysByID, collectionID)
	}
	for _, keys := range keysByID {
		c.result.UnreferencedKeys = append(c.result.UnreferencedKeys, keys...)
	}
	slices.Sort(c.result.UnreferencedKeys)
	for log := range cluster.GetLogCount() {
		if err := c.checkLog(ctx, log); err != nil {
			return nil, fmt.Errorf("check log %d: %w", log, err)
		}
	}
	slices.SortFunc(c.result.Problems, func(left, right Problem) int { return strings.Compare(left.Key, right.Key) })
	return &c.result, nil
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

// checkCollection verifies a collection, of which a listing has found storedKeys.
func (c *checker) checkCollection(
	ctx context.Context, directory *seguepb.Directory, collectionID uint64, storedKeys []string,
) error {
	records, damages, err := c.catalog.CheckCollection(ctx, directory, collectionID)
	if err != nil {
		return err
	}
	if !records.Dropped {
		c.result.UnreferencedKeys = append(c.result.UnreferencedKeys, records.SelectUnreferenced(storedKeys)...)
	}
	references := records.IndexReferences()
	maps.DeleteFunc(references, func(_ string, reference catalog.Reference) bool { return reference.Use == catalog.UseNone })
	problems, err := c.verifyAll(ctx, slices.Collect(maps.Keys(references)), func(ctx context.Context, key string) (uint64, error) {
		return references[key].File.GetSizeBytes(), catalog.VerifyFile(ctx, c.store, references[key].File)
	})
	if err != nil || len(problems)+len(damages) == 0 {
		return err
	}
	if directory, err = c.catalog.ReadDirectory(ctx); err != nil {
		return err
	}
	if records, damages, err = c.catalog.CheckCollection(ctx, directory, collectionID); err != nil {
		return err
	}
	references = records.IndexReferences()
	problems = slices.DeleteFunc(problems, func(problem Problem) bool {
		return problem.Missing && references[problem.Key].Use == catalog.UseNone
	})
	for _, damage := range damages {
		problems = append(problems, Problem{Key: damage.Key, Missing: damage.Missing, Error: damage.Problem})
	}
	c.result.Problems = append(c.result.Problems, problems...)
	return nil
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
