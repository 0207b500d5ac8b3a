package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// maxSnapshotRoundCount bounds the repetitions for names that move to other collections.
const maxSnapshotRoundCount = 10

// errSnapshotLimit reports that the leader's limit on the records of all snapshots is reached.
var errSnapshotLimit = errors.New("the cluster accepts no further snapshot")

// capture is the snapshot of one collection.
type capture struct {
	snapshot *seguepb.Snapshot
	// contents has the contents of each shard of the snapshot.
	contents []*seguepb.ShardContents
	// names has the name and the aliases that the collection had in the directory before the snapshot, and in each
	// later one. An application gives a collection another name when it has filled it, so the snapshot counts for no other.
	names []string
}

// listNames returns the name and the aliases of each collection that is not dropped, by its ID. The name is first.
func listNames(directory *seguepb.Directory) map[uint64][]string {
	names := map[uint64][]string{}
	for name, id := range directory.GetCollections() {
		if !catalog.IsReservedName(name) {
			names[id] = []string{name}
		}
	}
	for alias, id := range directory.GetAliases() {
		if names[id] != nil {
			names[id] = append(names[id], alias)
		}
	}
	return names
}

// requirements selects the collections of an image. Those with other names that are created meanwhile are left out,
// since a backup would otherwise never end while an application creates collections.
type requirements struct {
	// firstNames is listNames at the start, without the collections that were since dropped before their snapshot.
	firstNames map[uint64][]string
	names      map[string]bool
	ids        map[uint64]bool
}

func (r *requirements) addCollections(names map[uint64][]string) {
	for id, collectionNames := range names {
		r.ids[id] = true
		for _, name := range collectionNames {
			r.names[name] = true
		}
	}
}

// listPending returns the name of each required collection that needs a snapshot, by its ID.
func (r *requirements) listPending(names map[uint64][]string, captures map[uint64]*capture) map[uint64]string {
	for id := range r.firstNames {
		if names[id] == nil && captures[id] == nil {
			// Its rows may have moved to a new collection.
			r.addCollections(names)
			delete(r.firstNames, id)
		}
	}
	pending := map[uint64]string{}
	for id, current := range names {
		captured := captures[id]
		isRequired := captured != nil || r.ids[id] ||
			slices.ContainsFunc(current, func(name string) bool { return r.names[name] })
		if isRequired && (captured == nil || len(captured.names) < len(current)) {
			pending[id] = current[0]
		}
	}
	return pending
}

// createSnapshots returns a directory, and snapshots by collection ID. Each collection of that directory has one if it,
// its name or one of its aliases existed at the start, and it had all its names before and after that snapshot.
func (s *snapshotSet) createSnapshots(ctx context.Context) (*seguepb.Directory, map[uint64]*seguepb.Snapshot, error) {
	directory, err := s.catalog.ReadCurrentDirectory(ctx)
	if err != nil {
		return nil, nil, err
	}
	firstNames := listNames(directory)
	required := &requirements{maps.Clone(firstNames), map[string]bool{}, map[uint64]bool{}}
	required.addCollections(firstNames)
	for round, repetitionCount, names := 0, 0, firstNames; ; round++ {
		pending := required.listPending(names, s.captures)
		if len(pending) == 0 {
			return directory, s.selectSnapshots(directory, firstNames), nil
		}
		if repetitionCount == maxSnapshotRoundCount {
			return nil, nil, fmt.Errorf("the names of the collections %q changed in each of %d attempts",
				slices.Sorted(maps.Values(pending)), maxSnapshotRoundCount)
		}
		roundPrefix := fmt.Sprintf("%s%d:", s.prefix, round)
		creationError := s.requestSnapshots(ctx, roundPrefix, pending)
		if creationError != nil && !errors.Is(creationError, errSnapshotLimit) {
			return nil, nil, creationError
		}
		if directory, err = s.catalog.ReadCurrentDirectory(ctx); err != nil {
			return nil, nil, err
		}
		if err := s.addCaptures(ctx, directory, roundPrefix, names); err != nil {
			return nil, nil, err
		}
		names = listNames(directory)
		for id, captured := range s.captures {
			captured.names = slices.DeleteFunc(
				captured.names,
				func(name string) bool { return !slices.Contains(names[id], name) },
			)
		}
		if creationError != nil {
			if err := s.releaseEarly(ctx, directory, creationError); err != nil {
				return nil, nil, err
			}
		}
		if creationError == nil || len(required.listPending(names, s.captures)) >= len(pending) {
			repetitionCount++
		}
	}
}

// requestSnapshots starts no call after a failure, and cancels none for errSnapshotLimit.
func (s *snapshotSet) requestSnapshots(ctx context.Context, roundPrefix string, pending map[uint64]string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	group, launchContext := errgroup.WithContext(ctx)
	group.SetLimit(snapshotConcurrency)
	for id, name := range pending {
		group.Go(func() error {
			if launchContext.Err() != nil {
				return nil //nolint:nilerr // The group or ctx has the error.
			}
			err := s.client.CreateSnapshot(ctx, fmt.Sprintf("%s%d", roundPrefix, id), name)
			switch status.Code(err) {
			case codes.OK, codes.NotFound, codes.AlreadyExists:
				// The next round shows whether the collection still exists, or an earlier attempt has succeeded.
			case codes.InvalidArgument:
				return fmt.Errorf("snapshot of collection %q: %w: %w", name, errSnapshotLimit, err)
			default:
				cancel(fmt.Errorf("snapshot of collection %q: %w", name, err))
			}
			return nil
		})
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

// addCaptures reads the snapshots of one round. previousNames is from the directory before that round.
func (s *snapshotSet) addCaptures(
	ctx context.Context, directory *seguepb.Directory, roundPrefix string, previousNames map[uint64][]string,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for name, snapshot := range directory.GetSnapshots() {
		if !strings.HasPrefix(name, roundPrefix) || !snapshot.GetComplete() {
			continue
		}
		id, shards := snapshot.GetCollection().GetId(), snapshot.GetCollection().GetShards()
		captured := &capture{snapshot, make([]*seguepb.ShardContents, len(shards)), slices.Clone(previousNames[id])}
		s.captures[id] = captured
		for index, shard := range shards {
			group.Go(func() error {
				manifest, err := s.catalog.ReadManifest(ctx, id, shard.GetId())
				captured.contents[index] = manifest.GetSnapshots()[snapshot.GetId()]
				if err == nil && captured.contents[index] == nil {
					return fmt.Errorf("%s lacks the backup's snapshot, which may have been dropped",
						catalog.FormatManifestKey(id, shard.GetId()))
				}
				return err
			})
		}
	}
	return group.Wait()
}

// releaseEarly copies the files of the snapshots so far and drops those, so that the leader accepts further ones.
func (s *snapshotSet) releaseEarly(ctx context.Context, directory *seguepb.Directory, limitError error) error {
	isHeld := func(name string) bool {
		return strings.HasPrefix(name, s.prefix) && directory.GetSnapshots()[name].GetComplete()
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(directory.GetSnapshots())), isHeld) {
		return limitError
	}
	cluster, err := s.catalog.ReadCurrentCluster(ctx)
	if err != nil {
		return err
	}
	s.releasedGeneration = max(s.releasedGeneration, gate.GetMinReaderGeneration(cluster.GetGate()))
	if err := s.storeFiles(ctx, describeFiles(listReferences(slices.Collect(maps.Values(s.captures))))); err != nil {
		return err
	}
	return s.dropSnapshots(ctx, s.prefix)
}

// selectSnapshots also gives a collection that was dropped after its snapshot its first name in directory, if that is
// free. Its rows may have moved to a collection whose snapshot is older.
func (s *snapshotSet) selectSnapshots(
	directory *seguepb.Directory,
	firstNames map[uint64][]string,
) map[uint64]*seguepb.Snapshot {
	snapshots, names := map[uint64]*seguepb.Snapshot{}, listNames(directory)
	for id, captured := range s.captures {
		snapshots[id] = captured.snapshot
	}
	for _, id := range slices.Sorted(maps.Keys(firstNames)) {
		name := firstNames[id][0]
		if names[id] == nil && (snapshots[id] == nil || catalog.SetCollectionName(directory, id, name) != nil) {
			s.omittedNames = append(s.omittedNames, name)
		}
	}
	return snapshots
}
