package milvusapi

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
)

// A write that meets a change of its collection's settings continues only if the change has not altered its meaning.

// reloadFunc is the type of WriteRequest.ReloadCollection.
type reloadFunc = func(context.Context) (*Collection, column.Batch)

// findCurrentSettings returns nil if the name of collection now has another one, or after a failure.
func (s *Server) findCurrentSettings(ctx context.Context, collection *Collection) *Collection {
	current, err := s.backend.FindCollection(ctx, GetRequestedName(collection))
	if err != nil || getCollectionID(current) != getCollectionID(collection) {
		return nil
	}
	return current
}

// makePutReloader requires the same partition. It decodes request as the client would build it for the current schema,
// with the keys of originalRows, which may be automatic.
func (s *Server) makePutReloader(collection *Collection, request putRequest, originalRows column.Batch) reloadFunc {
	return func(ctx context.Context) (*Collection, column.Batch) {
		current := s.findCurrentSettings(ctx, collection)
		if current == nil || s.checkOmittedFields(ctx, current, request) != nil {
			return nil, nil
		}
		originalID, _ := findPartitionID(collection, request.GetPartitionName())
		currentID, _ := findPartitionID(current, request.GetPartitionName())
		// A dynamic key that cannot be moved to its field makes the rows invalid.
		adapted, _ := moveMaskedValues(getSchema(current), request)
		reservation := findReservation(ctx)
		defer reservation.restoreDemand(reservation.getDemand())
		rows, err := decodePut(ctx, current, adapted)
		if err != nil || currentID != originalID {
			return nil, nil
		}
		*rows.Keys() = *originalRows.Keys()
		return current, rows
	}
}

// makeDeleteReloader requires that request still compiles to the filter of selection.
func (s *Server) makeDeleteReloader(
	collection *Collection, request *milvuspb.DeleteRequest, selection deleteSelection,
) reloadFunc {
	return func(ctx context.Context) (*Collection, column.Batch) {
		current := s.findCurrentSettings(ctx, collection)
		if current == nil {
			return nil, nil
		}
		reservation := findReservation(ctx)
		defer reservation.restoreDemand(reservation.getDemand())
		expression, err := parseFilter(reservation, current, request.GetExpr(), request.GetExprTemplateValues())
		if err != nil {
			return nil, nil
		}
		recompiled, err := newDeleteSelection(ctx, current, request, expression)
		if err != nil || !proto.Equal(recompiled.filter, selection.filter) {
			return nil, nil
		}
		return current, nil
	}
}

// addReloadObserver makes ReloadCollection pass each result other than nil to observe.
func (r *WriteRequest) addReloadObserver(observe func(current *Collection, rows column.Batch)) {
	reloadCollection := r.ReloadCollection
	r.ReloadCollection = func(ctx context.Context) (*Collection, column.Batch) {
		current, rows := reloadCollection(ctx)
		if current != nil {
			observe(current, rows)
		}
		return current, rows
	}
}
