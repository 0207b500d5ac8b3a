package milvusapi

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// deleteSelection separates the rows of a delete from what identifies its resend. No change of the schema or of the
// partitions changes the latter.
type deleteSelection struct {
	filter             *seguepb.Expression
	hasPartitionFilter bool
	// sentFilter lacks the partition's ID, and has the dynamic key of each name that has since become a field. It has
	// the terms of the stored analyzers and rounded numbers, as on a proxy of an earlier release.
	sentFilter *seguepb.Expression
	// filterHash covers sentFilter with the revised terms and the long numbers, which distinguish more filters.
	filterHash    uint64
	partitionName string
}

// newDeleteSelection takes the parsed filter of request.
func newDeleteSelection(
	ctx context.Context, collection *Collection, request *milvuspb.DeleteRequest, expression *seguepb.Expression,
) (deleteSelection, error) {
	selection := deleteSelection{filter: expression, sentFilter: expression, partitionName: request.GetPartitionName()}
	partitionIDs, err := findPartitionIDs(collection, []string{selection.partitionName})
	if err != nil {
		return selection, err
	}
	if partitionFilter := matchPartitions(collection, partitionIDs); partitionIDs != nil && partitionFilter != nil {
		selection.filter, selection.hasPartitionFilter = filter.And(expression, partitionFilter), true
	}
	sentSchema := getSchema(collection)
	parseSentFilter := func(sentSchema *seguepb.Schema, attributes map[string][]byte) (*seguepb.Expression, error) {
		return parseFilterForSchema(
			findReservation(ctx), sentSchema, attributes, request.GetExpr(), request.GetExprTemplateValues())
	}
	if schema.FindDynamicField(sentSchema) != nil && slices.ContainsFunc(sentSchema.GetFields(), schema.IsAdded) {
		original := proto.CloneOf(sentSchema)
		original.Fields = slices.DeleteFunc(original.Fields, schema.IsAdded)
		sentFilter, err := parseSentFilter(original, collection.GetCollection().GetAttributes())
		if errors.Is(err, ErrUnavailable) {
			return selection, err
		}
		// A filter that the original schema refuses had no attempt before its fields were added.
		if err == nil {
			selection.sentFilter, sentSchema = sentFilter, original
		}
	}
	identity, err := selection.encodeIdentity(selection.sentFilter)
	selection.filterHash = xxhash.Sum64(identity)
	if err == nil && slices.ContainsFunc(sentSchema.GetFields(), (*seguepb.Field).GetEnableMatch) {
		selection.sentFilter, err = parseSentFilter(sentSchema, nil)
	}
	selection.sentFilter = filter.RoundLongNumbers(selection.sentFilter)
	return selection, err
}

// encodeIdentity omits the name of the default partition, as a collection without partitions does.
func (d deleteSelection) encodeIdentity(sentFilter *seguepb.Expression) ([]byte, error) {
	identity, err := proto.MarshalOptions{Deterministic: true}.Marshal(sentFilter)
	if d.partitionName != "" && d.partitionName != defaultPartition {
		// No field of a message begins with a zero byte.
		identity = append(append(identity, 0), d.partitionName...)
	}
	return identity, err
}

// findDeleteBeforePartitions fails for the resend of a delete of keys in the default partition, if the collection had
// no other partition at its first attempt. That attempt was logged as write, and not as a delete by filter.
func (s *Server) findDeleteBeforePartitions(ctx context.Context, write *WriteRequest) error {
	backend, canFindWrites := s.backend.(ResendBackend)
	if !canFindWrites || !mayBeUnkeyedResend(ctx) && findIdempotencyKey(ctx, write.Collection) == "" {
		return nil
	}
	lookup := &lookupBackend{ResendBackend: backend, target: write.Collection}
	_, err := s.lookUpCall(lookup, func(server *Server) (*milvuspb.MutationResult, error) {
		return nil, server.writeExplicitKeys(ctx, write.copyContent())
	})
	if errors.Is(err, ErrWriteNotFound) {
		return nil
	}
	if err == nil || errors.Is(err, ErrOutcomeUnknown) {
		return NewError(
			ErrOutcomeUnknown,
			"this call wrote nothing, because it may be the resend of a delete that was "+
				"applied before a partition was created; send it again, with a new key if it has one, to delete the rows now",
		)
	}
	return err
}
