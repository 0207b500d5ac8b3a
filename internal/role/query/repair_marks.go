package query

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A replica learns of a repair that loses log records from the owner's refusal, or from the leader's directive. One
// that reaches neither still gets read indexes from the bucket, so it must find the repair's mark there too.
const (
	repairMarkInterval = time.Second
	// minCutOffPollCount skips an ordinary takeover. An owner refuses for wal.MaxStaleness before a repair.
	minCutOffPollCount    = 2
	repairMarkTimeout     = 30 * time.Second
	repairMarkConcurrency = 16
)

// pollRepairMarks reads the repair marks while a replica is cut off from its log's owner, and once afterwards.
func (c *component) pollRepairMarks(ctx context.Context) {
	var checkedRevision uint64
	for cutOffCount := 0; syncutil.Sleep(ctx, repairMarkInterval); {
		isCutOff := c.hasCutOffReplica()
		if isCutOff {
			cutOffCount++
		}
		if cutOffCount >= minCutOffPollCount {
			revision, err := c.applyRepairMarks(ctx, checkedRevision)
			if err != nil {
				c.env.Logger.Debug("cannot read the repair marks", "error", err)
				continue
			}
			checkedRevision = revision
		}
		if !isCutOff {
			cutOffCount = 0
		}
	}
}

func (c *component) hasCutOffReplica() bool {
	for _, held := range *c.replicas.Load() {
		if held.caughtUp.Load() && (c.env.Log.IsOwnerUnresponsive(held.selector.Log) || !held.isFresh()) {
			return true
		}
	}
	return false
}

// applyRepairMarks returns the directory's revision, which a repair raises after it has changed its marks. It reads
// the collections' records only if that differs from checkedRevision.
func (c *component) applyRepairMarks(ctx context.Context, checkedRevision uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, repairMarkTimeout)
	defer cancel()
	directory, err := c.env.Catalog.ReadDirectory(ctx)
	revision := directory.GetHeader().GetRevision()
	if err != nil || revision == checkedRevision {
		return revision, err
	}
	collectionIDs := map[uint64]bool{}
	for key := range *c.replicas.Load() {
		collectionIDs[key.collectionID] = true
	}
	var mutex sync.Mutex
	records := map[uint64]*seguepb.CollectionRecord{}
	var group errgroup.Group
	group.SetLimit(repairMarkConcurrency)
	for collectionID := range collectionIDs {
		group.Go(func() error {
			record, err := c.env.Catalog.ReadCollection(ctx, collectionID)
			if catalog.IsUnreadable(err) {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			records[collectionID] = record
			return err
		})
	}
	err = group.Wait()
	c.assignRepairedRecords(records)
	return revision, err
}

// assignRepairedRecords puts each later record with another repair mark into the directive, from which its replicas
// reload.
func (c *component) assignRepairedRecords(records map[uint64]*seguepb.CollectionRecord) {
	c.directiveMutex.Lock()
	defer c.directiveMutex.Unlock()
	replicas, next := *c.replicas.Load(), c.directive
	for index, assignment := range c.directive.GetReplicas() {
		assigned := assignment.GetCollection()
		held, stored := replicas[replicaKey{assigned.GetId(), assignment.GetShardId()}], records[assigned.GetId()]
		if held == nil || stored.GetHeader().GetRevision() <= assigned.GetHeader().GetRevision() || bytes.Equal(
			catalog.GetLogRepairMark(
				stored,
				held.selector.Log,
			),
			catalog.GetLogRepairMark(assigned, held.selector.Log),
		) {
			continue
		}
		if next == c.directive {
			next = proto.CloneOf(next)
		}
		next.Replicas[index].Collection = stored
	}
	if next != c.directive {
		c.directive = next
		c.updateReplicasLocked(nil)
	}
}
