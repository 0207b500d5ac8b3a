package gate

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// ErrClusterReplaced reports a cluster record with another cluster ID than the first that the process has read.
var ErrClusterReplaced = errors.New("the bucket now belongs to another cluster")

// ErrNotFinalized reports the use of a feature that binaries which the gate still admits would misread.
var ErrNotFinalized = errors.New("the feature needs a later generation")

// Keeper holds a process's latest copy of the cluster record and changes the gate in the bucket.
type Keeper struct {
	catalog    *catalog.Catalog
	generation format.Generation
	latest     atomic.Pointer[seguepb.ClusterRecord]
	// hasComparedShadow is set once the record has had every commit of its shadow.
	hasComparedShadow atomic.Bool
	// commitSlot lets one writer swap armed for committed while the others wait.
	commitSlot chan struct{}

	mutex       sync.Mutex
	subscribers []func()
}

// NewKeeper returns the keeper of a binary of generation. Call Check before any other method.
func NewKeeper(catalog *catalog.Catalog, generation format.Generation) *Keeper {
	return &Keeper{catalog: catalog, generation: generation, commitSlot: make(chan struct{}, 1)}
}

// GetCluster returns the latest cluster record that this process has seen. It must not be modified.
func (k *Keeper) GetCluster() *seguepb.ClusterRecord { return k.latest.Load() }

// GetWriteGeneration returns the write generation of GetCluster. A writer calls AcquireWriteGeneration instead.
func (k *Keeper) GetWriteGeneration() format.Generation {
	return GetWriteGeneration(k.GetCluster().GetGate())
}

// Subscribe registers a function that is called after GetCluster changes. It must not block.
func (k *Keeper) Subscribe(notify func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.subscribers = append(k.subscribers, notify)
}

// Observe records a stored cluster record, unless a later revision or a commit that it lacks is known.
func (k *Keeper) Observe(cluster *seguepb.ClusterRecord) {
	k.mutex.Lock()
	if known := k.GetCluster(); cluster.GetHeader().GetRevision() <= known.GetHeader().GetRevision() ||
		lacksCommit(cluster, known) {
		k.mutex.Unlock()
		return
	}
	k.latest.Store(cluster)
	subscribers := k.subscribers
	k.mutex.Unlock()
	for _, notify := range subscribers {
		notify()
	}
}

// IsAdmitted reports whether the latest known gate lets this binary run unchanged.
func (k *Keeper) IsAdmitted() bool {
	changed, err := Admit(proto.CloneOf(k.GetCluster().GetGate()), k.generation)
	return !changed && err == nil
}

// Update changes the cluster record as catalog.UpdateCluster does, and observes the result.
func (k *Keeper) Update(
	ctx context.Context,
	mutate func(*seguepb.ClusterRecord) error,
) (*seguepb.ClusterRecord, error) {
	var commits bool
	// The record is read afterwards, so only a rollback makes it the earlier one.
	known := k.GetCluster()
	cluster, err := k.catalog.UpdateCluster(ctx, func(cluster *seguepb.ClusterRecord) error {
		if cluster.GetGate() == nil {
			return fmt.Errorf("%s: %w", catalog.ClusterKey, objstore.ErrNotFound)
		}
		if known != nil && known.GetClusterId() != cluster.GetClusterId() {
			return fmt.Errorf("%w: it has cluster %s, and this process is in cluster %s",
				ErrClusterReplaced, cluster.GetClusterId(), known.GetClusterId())
		}
		generation, number := cluster.GetGate().GetGeneration(), cluster.GetGate().GetProposalNumber()
		err := k.mutateUnlessCommitted(ctx, cluster, known, mutate)
		if next := cluster.GetGate(); next.GetState() == Proposed && next.GetProposalNumber() == number+1 &&
			next.GetGeneration() == generation {
			// A rolled-back record would repeat the number of an earlier proposal or downgrade.
			next.ProposalNumber = max(number, known.GetGate().GetProposalNumber()) + 1
		}
		commits = err == nil && cluster.GetGate().GetGeneration() > generation
		return err
	})
	if err != nil {
		return nil, err
	}
	if commits {
		// Other nodes act on the commit without the shadow, so its failure fails no write. The leader stores it too.
		_ = k.catalog.StoreClusterShadow(ctx, cluster)
	}
	k.Observe(cluster)
	return cluster, nil
}

// mutateUnlessCommitted is mutate. But if a rollback of the record has undone a commit, it restores the commit first.
// The shadow shows that to the first call, and to one that would store a pending gate or cancel it.
func (k *Keeper) mutateUnlessCommitted(
	ctx context.Context, cluster *seguepb.ClusterRecord, later *seguepb.ClusterRecord,
	mutate func(*seguepb.ClusterRecord) error,
) error {
	original := proto.CloneOf(cluster)
	if !lacksCommit(original, later) {
		mutateError := mutate(cluster)
		keepsPendingGate := mutateError == nil && IsPending(original.GetGate()) &&
			cluster.GetGate().GetGeneration() == original.GetGate().GetGeneration()
		if !keepsPendingGate && k.hasComparedShadow.Load() {
			return mutateError
		}
		var err error
		if later, err = k.catalog.ReadClusterShadow(ctx); err != nil {
			return err
		}
		if !lacksCommit(original, later) {
			k.hasComparedShadow.Store(true)
			return mutateError
		}
	}
	restoreCommit(cluster, original, later)
	if err := mutate(cluster); !errors.Is(err, catalog.ErrUnchanged) {
		return err
	}
	return nil
}

// Apply reads the gate from the bucket, admits this binary, runs transition, and returns the stored gate.
func (k *Keeper) Apply(ctx context.Context, transition func(*seguepb.Gate) bool) (*seguepb.Gate, error) {
	cluster, err := k.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		cancelled, err := Admit(cluster.GetGate(), k.generation)
		if err == nil && !transition(cluster.GetGate()) && !cancelled {
			return catalog.ErrUnchanged
		}
		return err
	})
	return cluster.GetGate(), err
}

// Check reads the gate from the bucket and admits this binary, or returns ErrRefused.
func (k *Keeper) Check(ctx context.Context) error {
	_, err := k.Apply(ctx, func(*seguepb.Gate) bool { return false })
	return err
}

// AcquireWriteGeneration returns the generation in which to encode a write. It does no I/O unless the
// gate is armed; it then stores committed before it returns the new generation.
func (k *Keeper) AcquireWriteGeneration(ctx context.Context) (format.Generation, error) {
	if k.GetCluster().GetGate().GetState() == Armed {
		select {
		case k.commitSlot <- struct{}{}:
			defer func() { <-k.commitSlot }()
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if k.GetCluster().GetGate().GetState() == Armed {
			if _, err := k.Apply(ctx, Commit); err != nil {
				return 0, err
			}
		}
	}
	current := k.GetCluster().GetGate()
	_, err := Admit(&seguepb.Gate{Generation: GetMinReaderGeneration(current)}, k.generation)
	return GetWriteGeneration(current), err
}

// CheckWriteGeneration returns ErrRefused unless the cluster has committed to generation or a later one.
func (k *Keeper) CheckWriteGeneration(ctx context.Context, generation format.Generation) error {
	if k.GetWriteGeneration() < generation {
		if err := k.Check(ctx); err != nil {
			return err
		}
	}
	if current := k.GetWriteGeneration(); current < generation {
		return fmt.Errorf(
			"%w: a write in generation %d, while the cluster writes generation %d",
			ErrRefused,
			generation,
			current,
		)
	}
	return nil
}

// RequireGeneration precedes the first stored use of a feature of generation. It commits a gate that is armed for
// generation or a later one, and returns ErrNotFinalized if the cluster is still below that.
func (k *Keeper) RequireGeneration(ctx context.Context, generation format.Generation) error {
	if k.GetWriteGeneration() >= generation {
		return nil
	}
	stored, err := k.Apply(ctx, func(gate *seguepb.Gate) bool {
		return gate.GetTargetGeneration() >= generation && Commit(gate)
	})
	if err == nil && GetWriteGeneration(stored) < generation {
		return fmt.Errorf("%w: the cluster writes generation %d; upgrade every node to generation %d, "+
			"and run `seguectl upgrade finalize --to %[3]d`", ErrNotFinalized, GetWriteGeneration(stored), generation)
	}
	return err
}

// GetMaxRecordVersion returns the version of the log records that GetWriteGeneration writes.
func (k *Keeper) GetMaxRecordVersion() format.Version {
	return format.GetVersion(k.GetWriteGeneration(), format.KindRecord)
}

// ObserveDowngrade is Check, but does no I/O if the gate has committed to a generation without a downgrade.
func (k *Keeper) ObserveDowngrade(ctx context.Context) error {
	if k.GetWriteGeneration() > MaxDefaultTarget {
		return nil
	}
	return k.Check(ctx)
}
