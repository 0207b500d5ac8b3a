package coordinator

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// storePredecessors requires the slot. A swap of the directory must follow, so that the proxies read the record.
func (e *catalogEditor) storePredecessors(ctx context.Context, collectionID uint64, name string) error {
	// A repeated alias change must not increase the name's version.
	if e.mirror.GetDirectory().GetAliases()[name] == collectionID {
		return nil
	}
	predecessors, err := e.mirror.ListPredecessors(ctx, name)
	if err != nil {
		return err
	}
	record, previous := e.mirror.GetCollection(collectionID), e.mirror.FindLastPredecessor(name, predecessors)
	addPredecessors := func(record *seguepb.CollectionRecord) error {
		err := catalog.AddPredecessors(record, name, predecessors)
		catalog.InheritSchemaRevision(record, previous, name)
		return err
	}
	// An update of a damaged record would fail also if it changed nothing.
	if record == nil || errors.Is(addPredecessors(proto.CloneOf(record)), catalog.ErrUnchanged) {
		return nil
	}
	delete(e.publishedIDs, collectionID)
	_, err = e.mirror.UpdateCollection(ctx, collectionID, addPredecessors)
	return err
}

// checkProxiesKnowAddedFields precedes the move of name to a collection with collectionSchema, which may be nil. A proxy
// of d58eb88 accepts the writes that an SDK builds from its cached schema of name, which store null in the added fields.
func (e *catalogEditor) checkProxiesKnowAddedFields(
	ctx context.Context, name string, collectionSchema *seguepb.Schema,
) error {
	members := e.scheduler.ListNodes()
	index := slices.IndexFunc(members, func(member state.Node) bool {
		return member.HasCapability(node.CapabilityProxy) &&
			!feature.Set(member.Registration.GetFeatures()).Contains(feature.BaselineCheck)
	})
	if index < 0 || collectionSchema == nil {
		return nil
	}
	predecessors, err := e.mirror.ListPredecessors(ctx, name)
	if err != nil {
		return err
	}
	if current := e.mirror.GetCollection(e.mirror.GetDirectory().GetAliases()[name]); current != nil {
		predecessors = append(predecessors, current)
	}
	record := &seguepb.CollectionRecord{Schema: collectionSchema}
	_ = catalog.AddPredecessors(record, name, predecessors)
	if fieldNames := catalog.ListAddedFields(record, name); len(fieldNames) > 0 {
		return status.Errorf(
			codes.FailedPrecondition,
			"an earlier collection named %q lacked the fields %q, and proxy "+
				"%s runs the release d58eb88, which would store null in them for a client with the earlier schema; "+
				"upgrade that proxy first",
			name,
			fieldNames,
			members[index].Registration.GetId(),
		)
	}
	return nil
}
