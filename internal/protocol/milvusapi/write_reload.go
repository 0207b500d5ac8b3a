package milvusapi

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
)

// A write that meets a change of its collection's settings continues only if the change has not altered its meaning.

// makeReloader returns the WriteRequest.ReloadCollection of a request that was built for collection.
func (s *Server) makeReloader(
	collection *Collection, hasSameMeaning func(ctx context.Context, current *Collection) bool,
) func(context.Context) *Collection {
	return func(ctx context.Context) *Collection {
		current, err := s.backend.FindCollection(ctx, GetRequestedName(collection))
		if err != nil || getCollectionID(current) != getCollectionID(collection) || !hasSameMeaning(ctx, current) {
			return nil
		}
		return current
	}
}

// makePutReloader requires the same partition, and no added field for which the client would send other columns.
func (s *Server) makePutReloader(collection *Collection, request putRequest) func(context.Context) *Collection {
	return s.makeReloader(collection, func(ctx context.Context, current *Collection) bool {
		originalID, _ := findPartitionID(collection, request.GetPartitionName())
		currentID, err := findPartitionID(current, request.GetPartitionName())
		return err == nil && currentID == originalID &&
			findAddedFieldAsKey(getSchema(current), request.GetFieldsData()) == nil &&
			s.checkOmittedFields(ctx, current, request) == nil
	})
}

// makeDeleteReloader requires that request still compiles to the filter of selection.
func (s *Server) makeDeleteReloader(
	collection *Collection, request *milvuspb.DeleteRequest, selection deleteSelection,
) func(context.Context) *Collection {
	return s.makeReloader(collection, func(ctx context.Context, current *Collection) bool {
		expression, err := parseFilter(
			findReservation(ctx),
			current,
			request.GetExpr(),
			request.GetExprTemplateValues(),
		)
		if err != nil {
			return false
		}
		recompiled, err := newDeleteSelection(ctx, current, request, expression)
		return err == nil && proto.Equal(recompiled.filter, selection.filter)
	})
}

// addReloadObserver makes ReloadCollection pass each collection that it returns to observe.
func (r *WriteRequest) addReloadObserver(observe func(current *Collection)) {
	reloadCollection := r.ReloadCollection
	r.ReloadCollection = func(ctx context.Context) *Collection {
		current := reloadCollection(ctx)
		if current != nil {
			observe(current)
		}
		return current
	}
}
