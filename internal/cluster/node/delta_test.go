package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
)

func TestDirectivesSurviveDeltaEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const collectionCount, shardCount = 4, 3
	var assignments [collectionCount][shardCount]*seguepb.ReplicaAssignment
	var routes [collectionCount]*seguepb.CollectionRoute
	var sent, received *seguepb.NodeDirective
	wholeBytes, deltaBytes := 0, 0
	for step := range uint64(500) {
		next := &seguepb.NodeDirective{
			Epoch:        1,
			Revision:     step,
			DrainBlocker: "blocker",
			Routing:      &seguepb.Routing{DirectoryRevision: step},
		}
		next.Routing.ProxyFeatures, next.IsEjected = step%5, step%6 == 1
		next.MayBeSuperseded, next.RequestsUploadProbe = step%2 == 1, step%3 == 1
		next.DeclinesElection, next.LogNodeAddresses = step%4 == 1, []string{"log-0", "log-1"}[:step%3]
		if next.EffortCalibration = sent.GetEffortCalibration(); step%7 == 1 {
			next.EffortCalibration = &seguepb.EffortCalibration{Version: step}
		}
		next.CoordinatorAddresses = []string{"coordinator-0"}[:step%2]
		for collection, route := range routes {
			if route == nil || random.IntN(20) == 0 {
				record := &seguepb.CollectionRecord{
					Id:            uint64(collection + 1),
					CreatedUnixMs: int64(step),
					Attributes:    map[string][]byte{"padding": make([]byte, 200)},
				}
				route = &seguepb.CollectionRoute{
					Name:       fmt.Sprint(step),
					Collection: record,
					Shards:     []*seguepb.ShardRoute{{}, {}, {}},
				}
			} else if random.IntN(4) == 0 {
				route = &seguepb.CollectionRoute{
					Name:       route.Name,
					Collection: route.Collection,
					Shards:     append([]*seguepb.ShardRoute(nil), route.Shards...),

					IsAtRowLimit: step/50%2 == 0,
				}
				route.Shards[random.IntN(shardCount)] = &seguepb.ShardRoute{Addresses: []string{fmt.Sprint(step)}}
			}
			if routes[collection] = route; random.IntN(30) == 0 {
				continue
			}
			next.Routing.Collections = append(next.Routing.Collections, route)
			for shard, assignment := range assignments[collection] {
				manifest := assignment.GetManifest()
				if manifest == nil || random.IntN(10) == 0 {
					manifest = &seguepb.Manifest{Contents: &seguepb.ShardContents{FlushSequence: step}}
				}
				uses := assignment.GetFilterUses()
				if random.IntN(50) == 0 {
					uses = &seguepb.FilterUses{}
					if random.IntN(2) == 0 {
						uses.Uses = append(uses.Uses, &seguepb.FilterUse{FieldId: uint32(step)})
					}
				}
				assignments[collection][shard] = &seguepb.ReplicaAssignment{
					Collection: route.Collection,
					ShardId:    uint32(shard),
					Manifest:   manifest,
					FilterUses: uses,
					GroupId:    step / 100,
					IsUnserved: step/30%2 == 0,
				}
				next.Replicas = append(next.Replicas, assignments[collection][shard])
			}
		}
		if random.IntN(5) == 0 {
			next.Routing = sent.GetRouting()
		}
		encoded := EncodeDirective(sent, next)
		if step%2 == 0 {
			ShareCollectionRecords(encoded)
		}
		delta := proto.CloneOf(encoded)
		wholeBytes, deltaBytes = wholeBytes+proto.Size(next), deltaBytes+proto.Size(delta)
		require.NoError(t, DecodeDirective(received, delta))
		require.True(t, proto.Equal(next, delta), "step %d", step)
		sent, received = next, delta
	}
	require.Less(t, deltaBytes, wholeBytes/4)
}

// A field that EncodeDirective does not copy would reach a node only in a stream's first directive.
func TestDeltaEncodingCoversEveryField(t *testing.T) {
	for message, expectedCount := range map[protoreflect.ProtoMessage]int{
		&seguepb.NodeDirective{}: 19, &seguepb.ReplicaAssignment{}: 9,
		&seguepb.Routing{}: 5, &seguepb.CollectionRoute{}: 8,
	} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for _, unsentName := range []protoreflect.Name{"alias", "database", "name_loss_unix_ms", "clock_origin_unix_ms"} {
			if fields.ByName(unsentName) != nil {
				expectedCount++
			}
		}
		require.Equal(t, expectedCount, fields.Len(), "%T has a field that delta.go does not handle", message)
	}
}

func TestDeltaWithoutItsBaseIsRefused(t *testing.T) {
	require.Error(
		t,
		DecodeDirective(nil, &seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{{BaseCollectionId: 1}}}),
	)
	require.Error(
		t,
		DecodeDirective(
			nil,
			&seguepb.NodeDirective{
				Routing: &seguepb.Routing{Collections: []*seguepb.CollectionRoute{{BaseCollectionId: 1}}},
			},
		),
	)
}

func TestDeadRowCountsAreSentAfterAnIntervalOrWithANewManifest(t *testing.T) {
	var encoder reportEncoder
	var previous *seguepb.NodeReport
	startTime := time.Now()
	for _, step := range []struct {
		elapsed                        time.Duration
		revision, count, expectedCount uint64
	}{{0, 1, 1, 1}, {time.Second, 1, 2, 1}, {2 * time.Second, 2, 3, 3}, {3 * time.Second, 2, 4, 3}, {8 * time.Second, 2, 4, 4}, {time.Minute, 2, 4, 4}} {
		report := &seguepb.NodeReport{
			Replicas: []*seguepb.ReplicaReport{
				{ServingRevision: step.revision, DeadRowCounts: map[string]uint64{"a": step.count}},
			},
		}
		report.BucketError = new(step.elapsed.String())
		report.AssignedShards = []*seguepb.ShardAssignment{{CollectionId: step.count}}
		expected := proto.CloneOf(report)
		expected.Replicas[0].DeadRowCounts["a"] = step.expectedCount
		encoder.encodeReport(report, startTime.Add(step.elapsed))
		DecodeReport(previous, report)
		require.True(t, proto.Equal(expected, report), "report is %v, expected %v", report, expected)
		previous = report
	}
}

func FuzzDecodeDirective(f *testing.F) {
	record := &seguepb.CollectionRecord{Id: 1}
	makeDirective := func(address string) *seguepb.NodeDirective {
		route := &seguepb.CollectionRoute{
			Name:       "c",
			Collection: record,
			Shards:     []*seguepb.ShardRoute{{}, {Addresses: []string{address}}},
		}
		return &seguepb.NodeDirective{
			Replicas: []*seguepb.ReplicaAssignment{{Collection: record, ShardId: 2, Manifest: &seguepb.Manifest{}}},
			Routing:  &seguepb.Routing{Collections: []*seguepb.CollectionRoute{route}},
		}
	}
	first := makeDirective("a")
	for _, next := range []*seguepb.NodeDirective{first, makeDirective("b")} {
		previousData, err := proto.Marshal(first)
		require.NoError(f, err)
		deltaData, err := proto.Marshal(EncodeDirective(first, next))
		require.NoError(f, err)
		f.Add(previousData, deltaData)
	}
	f.Fuzz(func(t *testing.T, previousData, deltaData []byte) {
		fuzztest.LimitAllocation(t, len(previousData)+len(deltaData))
		previous, delta := &seguepb.NodeDirective{}, &seguepb.NodeDirective{}
		if proto.Unmarshal(previousData, previous) != nil || proto.Unmarshal(deltaData, delta) != nil ||
			DecodeDirective(nil, previous) != nil {
			return
		}
		original := proto.CloneOf(previous)
		if DecodeDirective(previous, delta) == nil {
			// A whole directive refers to no other, so it decodes without one.
			decoded := proto.CloneOf(delta)
			require.NoError(t, DecodeDirective(nil, decoded))
			require.True(t, proto.Equal(delta, decoded))
		}
		require.True(t, proto.Equal(original, previous), "components still read the previous directive")
	})
}
