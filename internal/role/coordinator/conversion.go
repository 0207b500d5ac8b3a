package coordinator

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// RehearseUpgrade implements seguepb.AdminServer.
func (c *coordinator) RehearseUpgrade(
	ctx context.Context,
	request *seguepb.RehearsalRequest,
) (*seguepb.Rehearsal, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.Rehearsal, error) {
		if err := t.scheduler.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		target, err := t.upgrader.selectTarget(c.keeper.GetCluster().GetGate(), request.GetTargetGeneration())
		if err != nil || target == 0 {
			return &seguepb.Rehearsal{}, err
		}
		request = proto.CloneOf(request)
		request.TargetGeneration = target
		return t.maintainer.RehearseUpgrade(ctx, request)
	})
}

// SetConversionOrder implements seguepb.AdminServer.
func (c *coordinator) SetConversionOrder(
	ctx context.Context, request *seguepb.ConversionOrderRequest,
) (*seguepb.ClusterStatus, error) {
	return c.changeCluster(ctx, func(ctx context.Context, t *term) error {
		order, directory := &seguepb.ConversionOrder{HoldsOthers: request.GetHoldsOthers()}, t.mirror.GetDirectory()
		for _, name := range request.GetCollectionNames() {
			id := cmp.Or(directory.GetCollections()[name], directory.GetAliases()[name])
			if id == 0 {
				return status.Errorf(codes.NotFound, "collection %q does not exist", name)
			}
			if slices.Contains(order.GetCollectionIds(), id) {
				return status.Errorf(codes.InvalidArgument, "collection %q is listed twice", name)
			}
			order.CollectionIds = append(order.CollectionIds, id)
		}
		cluster, err := c.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
			cluster.ConversionOrder = order
			return nil
		})
		if err == nil {
			t.scheduler.setCluster(cluster)
		}
		return err
	})
}
