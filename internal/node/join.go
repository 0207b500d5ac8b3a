package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/catalog"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/gate"
	"github.com/segue-db/segue/internal/objstore"
)

const (
	clusterIDValue   = "cluster-id"
	gatePollInterval = 5 * time.Second
)

// ErrClusterMismatch reports that etcd and the bucket belong to different clusters.
var ErrClusterMismatch = errors.New("etcd and the bucket belong to different clusters")

// checkStore waits for the bucket and verifies that it enforces conditional writes.
func checkStore(ctx context.Context, env *Env) error {
	var lastWarning time.Time
	for {
		err := objstore.CheckConditionalWrites(ctx, env.Store)
		if err == nil || ctx.Err() != nil || errors.Is(err, objstore.ErrConditionIgnored) ||
			errors.Is(err, objstore.ErrRejected) || errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
		if time.Since(lastWarning) > 10*time.Second {
			lastWarning = time.Now()
			env.Logger.Warn("the bucket is unavailable; retrying", "error", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// openCluster reads the cluster record, and creates it if both the bucket and etcd are new.
func openCluster(ctx context.Context, env *Env, logCount uint32) error {
	cluster, err := env.Catalog.ReadCluster(ctx)
	if errors.Is(err, objstore.ErrNotFound) {
		var knownID []byte
		if err := objstore.Retry(ctx, func(ctx context.Context) (err error) {
			knownID, err = env.Membership.GetValue(ctx, clusterIDValue)
			return err
		}); err != nil {
			return err
		}
		cluster, err = env.Catalog.UpdateCluster(ctx, func(cluster *seguepb.ClusterRecord) error {
			if cluster.GetHeader() != nil {
				return catalog.ErrUnchanged
			}
			if knownID != nil {
				return fmt.Errorf("%w: etcd has cluster %s, and the bucket has no cluster", ErrClusterMismatch, knownID)
			}
			cluster.ClusterId, cluster.LogCount = rand.Text(), logCount
			cluster.Gate, cluster.ConvertedGeneration = gate.New(env.Registration.GetGeneration()), env.Registration.GetGeneration()
			return nil
		})
	}
	if err != nil {
		return err
	}
	env.Gate.Observe(cluster)
	// A refused binary changes nothing, and needs no etcd to learn that it is refused.
	if cluster.GetGate().GetGeneration() > env.Registration.GetGeneration() {
		return env.Gate.Check(ctx)
	}
	return bindEtcd(ctx, env)
}

// bindEtcd marks an unused etcd as this cluster's, and refuses the etcd of another cluster.
func bindEtcd(ctx context.Context, env *Env) error {
	clusterID := env.Gate.GetCluster().GetClusterId()
	var storedID []byte
	err := objstore.Retry(ctx, func(ctx context.Context) (err error) {
		storedID, err = env.Membership.PutValueIfAbsent(ctx, clusterIDValue, []byte(clusterID))
		return err
	})
	if err == nil && string(storedID) != clusterID {
		return fmt.Errorf("%w: etcd has cluster %s, and the bucket has cluster %s", ErrClusterMismatch, storedID, clusterID)
	}
	return err
}

// checkRegistration runs after each registration. Reading the gate only then ensures that a
// finalization either lists this node or is seen by it.
func checkRegistration(ctx context.Context, env *Env) error {
	if err := bindEtcd(ctx, env); err != nil {
		return err
	}
	return env.Gate.Check(ctx)
}

// pollGate returns the error of the first gate check that excludes this binary. It needs no etcd, so
// it also stops a node that was paused or cut off during a finalization.
func pollGate(ctx context.Context, env *Env) error {
	notAdmitted := make(chan struct{}, 1)
	env.Gate.Subscribe(func() {
		if !env.Gate.IsAdmitted() {
			Notify(notAdmitted)
		}
	})
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-notAdmitted:
		case <-time.After(gatePollInterval/2 + mathrand.N(gatePollInterval)):
		}
		if err := env.Gate.Check(ctx); errors.Is(err, gate.ErrRefused) || errors.Is(err, format.ErrUnsupportedVersion) {
			return err
		} else if err != nil && ctx.Err() == nil {
			env.Logger.Warn("cannot read the version gate", "error", err)
		}
	}
}
