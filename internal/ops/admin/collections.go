package admin

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// CollectionReport is the JSON form of a collection's status.
type CollectionReport struct {
	Name             string        `json:"name"`
	ID               uint64        `json:"id"`
	Aliases          []string      `json:"aliases"`
	RowCount         uint64        `json:"row_count"`
	SizeBytes        uint64        `json:"size_bytes"`
	UnconvertedBytes uint64        `json:"unconverted_bytes"`
	Shards           []ShardReport `json:"shards"`
	// SuspendedTTLSeconds is the TTL that a restore has turned off, or 0.
	SuspendedTTLSeconds int64 `json:"suspended_ttl_seconds"`
}

// ShardReport is the JSON form of a shard's status.
type ShardReport struct {
	ID           uint32   `json:"id"`
	Log          uint32   `json:"log"`
	RowCount     uint64   `json:"row_count"`
	SizeBytes    uint64   `json:"size_bytes"`
	ServingNodes []string `json:"serving_nodes"`
	// OtherNodes have a replica that loads, is stale or has failed.
	OtherNodes []string `json:"other_nodes"`
}

// FormatReplicas lists the nodes of the shard's replicas.
func (s ShardReport) FormatReplicas() string {
	nodes := slices.Clone(s.ServingNodes)
	for _, id := range s.OtherNodes {
		nodes = append(nodes, id+" (not serving)")
	}
	return strings.Join(nodes, ", ")
}

// CallDetailedStatus makes one attempt. The status of an earlier release has no collections.
func CallDetailedStatus(ctx context.Context, service seguepb.AdminClient) (*seguepb.ClusterStatus, error) {
	cluster, err := service.GetDetailedStatus(ctx, &seguepb.GetStatusRequest{})
	if status.Code(err) == codes.Unimplemented {
		return service.GetStatus(ctx, &seguepb.GetStatusRequest{})
	}
	return cluster, err
}

// GetDetailedStatus is GetStatus with the collections, which costs the leader time for each shard.
func (c *Client) GetDetailedStatus(ctx context.Context) (*seguepb.ClusterStatus, error) {
	call := func(ctx context.Context, service seguepb.AdminClient, _ ...grpc.CallOption) (*seguepb.ClusterStatus, error) {
		return CallDetailedStatus(ctx, service)
	}
	return callWithRetry(ctx, c, withAttemptTimeout(call), c.service)
}

func newCollectionReports(collections []*seguepb.CollectionStatus) []CollectionReport {
	reports := []CollectionReport{}
	for _, collection := range collections {
		report := CollectionReport{
			Name: collection.GetName(), ID: collection.GetId(), Aliases: append([]string{}, collection.GetAliases()...),
			Shards: []ShardReport{}, SuspendedTTLSeconds: collection.GetSuspendedTtlSeconds(),
		}
		for _, shard := range collection.GetShards() {
			report.RowCount += shard.GetRowCount()
			report.SizeBytes += shard.GetSizeBytes()
			report.UnconvertedBytes += shard.GetOldBytes()
			report.Shards = append(report.Shards, ShardReport{
				ID: shard.GetId(), Log: shard.GetLog(), RowCount: shard.GetRowCount(), SizeBytes: shard.GetSizeBytes(),
				ServingNodes: append([]string{}, shard.GetServingNodeIds()...),
				OtherNodes:   append([]string{}, shard.GetOtherNodeIds()...),
			})
		}
		reports = append(reports, report)
	}
	return reports
}
