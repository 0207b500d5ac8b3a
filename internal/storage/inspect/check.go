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
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const checkConcurrency = 16

// Problem is an object that is missing, corrupt or outdated.
type Problem struct {
	Key     string `json:"key"`
	Missing bool   `json:"missing"`
	Error   string `json:"error"`
}

// isDamaged reports whether err is a property of an object, and not a failure of the store.
func isDamaged(err error) bool {
	return catalog.IsUnreadable(err) || errors.Is(err, format.ErrUnsupportedVersion)
}

func newProblem(key string, err error) Problem {
	return Problem{Key: key, Missing: errors.Is(err, objstore.ErrNotFound), Error: err.Error()}
}

// Result is the outcome of CheckBucket.
type Result struct {
	VerifiedObjectCount int       `json:"verified_object_count"`
	VerifiedBytes       uint64    `json:"verified_bytes"`
	Problems            []Problem `json:"problems"`
	// Warnings lists damage that no read depends on, and states that a running operation also passes through.
	Warnings []Problem `json:"warnings"`
	// UnreferencedKeys lists the collection objects that no record names. In a running cluster these
	// include the outputs of running tasks.
	UnreferencedKeys []string `json:"unreferenced_keys"`
}

type checker struct {
	store   objstore.Store
	catalog *catalog.Catalog
	// trimPoints has the intact ones, as they were before any record of a collection was read.
	trimPoints map[uint32]uint64
	// flushRanges has the lowest and highest flush sequence of each log that has a live shard.
	flushRanges map[uint32]flushRange
	// maxVersions has the highest format version of each kind of referenced file, and of the log records.
	maxVersions format.Versions
	result      Result
}

// CheckBucket verifies every record, every referenced file and every untrimmed log chunk, and compares
// them with each other. The cluster may be running: an absent object is a problem only if it is still
// needed after its absence was seen.
func CheckBucket(ctx context.Context, store objstore.Store) (*Result, error) {
	c := &checker{
		store: store, catalog: catalog.New(store),
		trimPoints: map[uint32]uint64{}, flushRanges: map[uint32]flushRange{}, maxVersions: format.Versions{},
		result: Result{Problems: []Problem{}, Warnings: []Problem{}, UnreferencedKeys: []string{}},
	}
	if err := c.readTrimPoints(ctx); err != nil {
		return nil, err
	}
	directory, err := c.checkCollections(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.checkShadows(ctx); err != nil {
		return nil, err
	}
	if err := c.checkIDCounter(ctx); err != nil {
		return nil, err
	}
	if err := c.checkAccess(ctx); err != nil {
		return nil, err
	}
	for log := range c.trimPoints {
		if err := c.checkLog(ctx, log); err != nil {
			return nil, fmt.Errorf("check log %d: %w", log, err)
		}
	}
	if err := c.checkCluster(ctx, directory); err != nil {
		return nil, err
	}
	compareKeys := func(left, right Problem) int { return strings.Compare(left.Key, right.Key) }
	slices.SortStableFunc(c.result.Problems, compareKeys)
	slices.SortStableFunc(c.result.Warnings, compareKeys)
	slices.Sort(c.result.UnreferencedKeys)
	return &c.result, nil
}

func (c *checker) addProblem(key, message string, arguments ...any) {
	c.result.Problems = append(c.result.Problems, Problem{Key: key, Error: fmt.Sprintf(message, arguments...)})
}

func (c *checker) addWarning(key, message string, arguments ...any) {
	c.result.Warnings = append(c.result.Warnings, Problem{Key: key, Error: fmt.Sprintf(message, arguments...)})
}

func (c *checker) addDamages(damages []catalog.Damage) {
	for _, damage := range damages {
		c.result.Problems = append(c.result.Problems, Problem{damage.Key, damage.Missing, damage.Problem})
	}
}

// recordError stores a failed read of key as a problem, and returns only a failure of the store.
func (c *checker) recordError(key string, err error) error {
	if isDamaged(err) {
		c.result.Problems = append(c.result.Problems, newProblem(key, err))
	} else if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return nil
}

// checkCluster compares the cluster record with the objects that were read before it.
func (c *checker) checkCluster(ctx context.Context, directory *seguepb.Directory) error {
	cluster, err := c.catalog.ReadCluster(ctx)
	if err != nil {
		return c.recordError(catalog.ClusterKey, err)
	}
	if epoch := cluster.GetHeader().GetEpoch(); epoch < directory.GetHeader().GetEpoch() {
		c.addProblem(catalog.ClusterKey, "the record is outdated: its epoch %d is below the directory's epoch %d",
			epoch, directory.GetHeader().GetEpoch())
		return nil
	}
	damage, err := c.catalog.CheckClusterShadow(ctx)
	if damage != nil {
		c.addDamages([]catalog.Damage{*damage})
	}
	if err != nil || damage != nil {
		return err
	}
	generation := cluster.GetGate().GetGeneration()
	for _, kind := range slices.Sorted(maps.Keys(c.maxVersions)) {
		if format.Generations[generation] != nil && c.maxVersions[kind] > format.GetVersion(generation, kind) {
			c.addProblem(
				catalog.ClusterKey,
				"the record is outdated: it admits generation %d, but a stored %s has version %d",
				generation,
				kind,
				c.maxVersions[kind],
			)
			break
		}
	}
	return nil
}

// checkShadows warns of each corrupt shadow, span counter, deletion intent, history and list of log owners.
// No row depends on one.
func (c *checker) checkShadows(ctx context.Context) error {
	kindsByKey := map[string]string{
		catalog.NameHistoryKey: "name history", catalog.CallHistoryKey: "call history",
		catalog.LogOwnersKey: "list of log owners",
	}
	for prefix, kind := range map[string]string{
		catalog.ShadowsPrefix: "shadow", catalog.SpanEndsPrefix: "stored end", catalog.DeletionIntentsPrefix: "deletion intent",
	} {
		objects, err := objstore.List(ctx, c.store, prefix, "", 0)
		if err != nil {
			return fmt.Errorf("list the %ss: %w", kind, err)
		}
		for _, object := range objects {
			kindsByKey[object.Key] = kind
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkConcurrency)
	for key, kind := range kindsByKey {
		group.Go(func() error {
			err := c.verifyRecord(ctx, key)
			if errors.Is(err, format.ErrCorrupt) {
				mutex.Lock()
				defer mutex.Unlock()
				c.addWarning(key, "the %s is damaged: %v", kind, err)
			}
			if isDamaged(err) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (c *checker) verifyRecord(ctx context.Context, key string) error {
	data, _, err := objstore.Read(ctx, c.store, key)
	if err != nil {
		return err
	}
	header, err := format.ParseHeader(data)
	if err == nil {
		_, err = catalog.DecodeRecord(header.Kind, data)
	}
	return err
}

// checkAccess compares the record of users and roles with its shadow.
func (c *checker) checkAccess(ctx context.Context) error {
	damage, err := c.catalog.CheckAccess(ctx)
	if damage != nil {
		c.addDamages([]catalog.Damage{*damage})
	}
	return c.recordError(catalog.AccessKey, err)
}

// checkIDCounter accepts an absent or old counter, since every block of IDs starts at or above the clock.
func (c *checker) checkIDCounter(ctx context.Context) error {
	data, _, err := objstore.Read(ctx, c.store, catalog.AutoIDKey)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	}
	if err == nil {
		_, err = catalog.DecodeRecord(format.KindCounter, data)
	}
	return c.recordError(catalog.AutoIDKey, err)
}

// checkCollections returns the latest intact version of the directory, or nil.
func (c *checker) checkCollections(ctx context.Context) (*seguepb.Directory, error) {
	// The listing precedes the references, so a file that was committed meanwhile is not unreferenced.
	objects, err := objstore.List(ctx, c.store, catalog.CollectionsPrefix, "", 0)
	if err != nil {
		return nil, fmt.Errorf("list the collections: %w", err)
	}
	directory, damages, err := c.catalog.CheckDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the directory: %w", err)
	}
	c.addDamages(damages)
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
	for _, collectionID := range slices.Sorted(maps.Keys(keysByID)) {
		keys := keysByID[collectionID]
		c.result.UnreferencedKeys = append(c.result.UnreferencedKeys, keys...)
		if directory != nil && len(keys) > 1 && slices.Contains(keys, catalog.FormatCollectionKey(collectionID)) {
			c.addWarning(catalog.DirectoryKey, "it lacks collection %d: it is outdated, or the creation is unfinished",
				collectionID)
		}
	}
	return directory, nil
}

// auditCollection returns the latest intact records of a collection, and their damage.
func (c *checker) auditCollection(
	ctx context.Context, directory *seguepb.Directory, collectionID uint64,
) (catalog.CollectionRecords, []catalog.Damage, error) {
	records, damages, err := c.catalog.CheckCollection(ctx, directory, collectionID)
	return records, append(damages, catalog.AuditRecords(records, c.trimPoints)...), err
}

// checkCollection verifies a collection, of which a listing has found storedKeys.
func (c *checker) checkCollection(
	ctx context.Context, directory *seguepb.Directory, collectionID uint64, storedKeys []string,
) error {
	records, damages, err := c.auditCollection(ctx, directory, collectionID)
	if err != nil {
		return err
	}
	if !records.Dropped {
		c.result.UnreferencedKeys = append(c.result.UnreferencedKeys, records.SelectUnreferenced(storedKeys)...)
	}
	c.addFlushSequences(records)
	c.checkSnapshotEntries(records)
	problems, err := c.verifyFiles(ctx, records.IndexReferences())
	if err != nil || len(problems)+len(damages) == 0 {
		return err
	}
	// A commit, a purge or the drop of a snapshot may have happened between the reads.
	directory, _, err = c.catalog.CheckDirectory(ctx)
	if err != nil {
		return err
	}
	records, damages, err = c.auditCollection(ctx, directory, collectionID)
	if err != nil {
		return err
	}
	references := records.IndexReferences()
	c.result.Problems = append(c.result.Problems, slices.DeleteFunc(problems, func(problem Problem) bool {
		return problem.Missing && references[problem.Key].Use == catalog.UseNone
	})...)
	c.addDamages(damages)
	return nil
}

// checkSnapshotEntries warns of each snapshot that holds files and cannot be restored.
func (c *checker) checkSnapshotEntries(records catalog.CollectionRecords) {
	knownIDs := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(records.Snapshots)) {
		snapshot := records.Snapshots[name]
		knownIDs[snapshot.GetId()] = true
		if !snapshot.GetComplete() && !catalog.IsSnapshotDropping(snapshot) {
			c.addWarning(catalog.DirectoryKey, "the creation of snapshot %q is unfinished", name)
		}
	}
	for _, manifest := range records.Manifests {
		for snapshotID := range manifest.GetSnapshots() {
			if !knownIDs[snapshotID] {
				knownIDs[snapshotID] = true
				c.addWarning(
					catalog.DirectoryKey,
					"it lacks snapshot %s, whose files collection %d keeps",
					snapshotID,
					records.ID,
				)
			}
		}
	}
}

// verifyFiles returns the damaged ones among the files that a query or a snapshot needs.
func (c *checker) verifyFiles(ctx context.Context, references map[string]catalog.Reference) ([]Problem, error) {
	var problems []Problem
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkConcurrency)
	for key, reference := range references {
		if reference.Use == catalog.UseNone {
			continue
		}
		kind := format.Kind(reference.File.GetKind())
		c.maxVersions[kind] = max(c.maxVersions[kind], reference.File.GetVersion())
		group.Go(func() error {
			err := catalog.VerifyFile(ctx, c.store, reference.File)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				c.result.VerifiedObjectCount++
				c.result.VerifiedBytes += reference.File.GetSizeBytes()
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
