package scale

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

// chunksPerSecond is the rate of a busy log at S3's latency.
const chunksPerSecond = 45

// traffic counts what the simulated nodes receive.
type traffic struct {
	directiveCount, deltaBytes, wholeBytes atomic.Int64
}

// simulatedNode is a component without data, inside the real node runtime. It serves a replica as soon as
// it is assigned, with changing dead row counts, and reports its logs as written at chunksPerSecond.
type simulatedNode struct {
	env       *node.Env
	traffic   *traffic
	startTime time.Time

	mutex     sync.Mutex
	directive *seguepb.NodeDirective
}

func (n *simulatedNode) Register(grpc.ServiceRegistrar) {}
func (n *simulatedNode) IsReady() bool                  { return true }

func (n *simulatedNode) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

func (n *simulatedNode) getDirective() *seguepb.NodeDirective {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.directive
}

func (n *simulatedNode) ApplyDirective(directive *seguepb.NodeDirective) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.traffic.directiveCount.Add(1)
	n.traffic.wholeBytes.Add(int64(proto.Size(directive)))
	// Decoding keeps the pointers of unchanged parts, so this repeats the coordinator's encoding.
	n.traffic.deltaBytes.Add(int64(proto.Size(node.EncodeDirective(n.directive, directive))))
	n.directive = directive
}

func (n *simulatedNode) FillReport(report *seguepb.NodeReport) {
	directive, seconds := n.getDirective(), uint64(time.Since(n.startTime).Seconds())
	for _, replica := range directive.GetReplicas() {
		revision, deadRowCounts := replica.GetManifest().GetHeader().GetRevision(), map[string]uint64{}
		for _, segment := range replica.GetManifest().GetContents().GetSegments() {
			deadRowCounts[segment.GetId()] = seconds
		}
		report.Replicas = append(report.Replicas, &seguepb.ReplicaReport{
			CollectionId: replica.GetCollection().GetId(), ShardId: replica.GetShardId(), Serving: true,
			PinnedRevision: revision, ServingRevision: revision, DeadRowCounts: deadRowCounts,
		})
	}
	for _, log := range directive.GetLogs() {
		if log.GetOwnerId() == n.env.Registration.GetId() {
			report.Logs = append(report.Logs, &seguepb.LogReport{
				Log:                log.GetLog(),
				Active:             true,
				FirstKnownSequence: 1,
				EndSequence:        100 + seconds*chunksPerSecond,
				Shards:             log.GetShards(),
			})
		}
	}
}
