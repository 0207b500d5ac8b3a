package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	uploadConcurrency = 8
	// absentNodeTimeout is how long a query node whose registration has ended keeps a repair from removing files.
	absentNodeTimeout = 5 * time.Minute
)

// uploadCachedFiles asks the query nodes to store their copies of the damaged files. A node without a copy downloads
// the object, so only the collection's replicas are asked again for a corrupt file that is in previousDamages.
func (a *Auditor) uploadCachedFiles(ctx context.Context, collectionID uint64, previousDamages []catalog.Damage) {
	replicaNodeIDs, otherNodeIDs := a.listQueryNodes(collectionID)
	var group errgroup.Group
	group.SetLimit(uploadConcurrency)
	for _, damage := range a.cluster.Mirror.ListDamages(collectionID) {
		if !isFile(damage) {
			continue
		}
		nodeIDs := replicaNodeIDs
		isKnown := slices.ContainsFunc(
			previousDamages,
			func(other catalog.Damage) bool { return other.Key == damage.Key },
		)
		if damage.Missing || !isKnown {
			nodeIDs = slices.Concat(replicaNodeIDs, otherNodeIDs)
		}
		group.Go(func() error {
			_, err := a.requestUpload(ctx, nodeIDs, damage)
			return err
		})
	}
	_ = group.Wait() // The next audit reports the files that remain damaged.
}

// listQueryNodes returns the registered query nodes that report a replica of the collection, and the others.
// A cache also keeps the files of earlier assignments and of earlier processes.
func (a *Auditor) listQueryNodes(collectionID uint64) (replicaNodeIDs, otherNodeIDs []string) {
	isOfCollection := func(replica *seguepb.ReplicaReport) bool { return replica.GetCollectionId() == collectionID }
	for _, member := range a.cluster.Host.ListNodes() {
		switch {
		case !member.HasCapability(node.CapabilityQuery):
		case slices.ContainsFunc(member.Report.GetReplicas(), isOfCollection):
			replicaNodeIDs = append(replicaNodeIDs, member.Registration.GetId())
		default:
			otherNodeIDs = append(otherNodeIDs, member.Registration.GetId())
		}
	}
	return replicaNodeIDs, otherNodeIDs
}

// requestUpload asks one node after another to store its copy of a file, and returns the node that has done so.
// Otherwise it returns an error for each node that has not stated that it lacks the file.
func (a *Auditor) requestUpload(
	ctx context.Context, nodeIDs []string, damage catalog.Damage,
) (uploaderID string, _ error) {
	var failures []error
	for _, nodeID := range nodeIDs {
		switch err := a.runner.RestoreFile(ctx, nodeID, damage.Reference.File); {
		case err == nil:
			a.cluster.Logger.Warn("restored a file from a replica's cache",
				"key", damage.Key, "problem", damage.Problem, "node", nodeID)
			return nodeID, nil
		case !isCopyAbsent(err):
			failures = append(failures, fmt.Errorf("node %s may have an intact copy: %w", nodeID, err))
		}
	}
	return "", errors.Join(failures...)
}

// isCopyAbsent reports whether an error of RestoreFile states that neither the node's cache nor the bucket has the
// intact file. That answer has no status code of its own.
func isCopyAbsent(err error) bool {
	message := err.Error()
	return status.Code(err) == codes.Unknown &&
		(strings.Contains(message, objstore.ErrNotFound.Error()) || strings.Contains(message, format.ErrCorrupt.Error()))
}

func (a *Auditor) recordQueryNodesLocked(now time.Time) {
	for nodeID, member := range a.runner.Pool.Nodes {
		if member.HasCapability(node.CapabilityQuery) {
			a.queryNodeTimes[nodeID] = now
		}
	}
	maps.DeleteFunc(
		a.queryNodeTimes,
		func(_ string, seenAt time.Time) bool { return now.Sub(seenAt) > absentNodeTimeout },
	)
}

// checkAbsentNodes returns an error for each recent query node that registeredIDs lacks.
func (a *Auditor) checkAbsentNodes(registeredIDs []string) (err error) {
	a.cluster.Mutex.Lock()
	defer a.cluster.Mutex.Unlock()
	for nodeID, seenAt := range a.queryNodeTimes {
		if !slices.Contains(registeredIDs, nodeID) {
			err = errors.Join(
				err,
				fmt.Errorf("node %s may have an intact copy, and is not registered: start it, or wait %s",
					nodeID, time.Until(seenAt.Add(absentNodeTimeout)).Round(time.Second)),
			)
		}
	}
	return err
}

// confirmLoss returns nil only if every recent query node states that it cannot read an intact copy of a file.
func (a *Auditor) confirmLoss(ctx context.Context, collectionID uint64, damage catalog.Damage) error {
	nodeIDs := slices.Concat(a.listQueryNodes(collectionID))
	if len(nodeIDs) == 0 {
		return errors.New("no query node is registered, and the cache of a stopped one may have an intact copy")
	}
	uploaderID, err := a.requestUpload(ctx, nodeIDs, damage)
	if uploaderID != "" {
		return fmt.Errorf("node %s has uploaded an intact copy", uploaderID)
	}
	return errors.Join(err, a.checkAbsentNodes(nodeIDs))
}
