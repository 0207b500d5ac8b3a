package milvusapi

import (
	"context"
	"errors"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/format/record"
)

// ErrWriteNotFound is the result of ResendBackend.FindWrite for a write that is not logged as a whole.
var ErrWriteNotFound = errors.New("no earlier attempt of the write is logged")

// ResendBackend is a Backend that can find the first attempt of a write whose alias has changed since.
type ResendBackend interface {
	Backend
	// ListFormerTargets returns, under their own names, the other collections that the alias of collection has had
	// within the time for which logs remember a request.
	ListFormerTargets(collection *Collection) []*Collection
	// FindWrite writes nothing. It returns what Write returns for a logged resend, or else ErrWriteNotFound.
	FindWrite(ctx context.Context, request *WriteRequest) (WriteResult, error)
}

// lookupBackend resolves every name to target, and only looks for a write.
type lookupBackend struct {
	ResendBackend
	target *Collection
	// isConclusive is set if the write was found, or the lookup has failed.
	isConclusive bool
}

func (b *lookupBackend) FindCachedCollection(context.Context, string) (*Collection, error) {
	return b.target, nil
}

func (b *lookupBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	result, err := b.FindWrite(ctx, request)
	b.isConclusive = !errors.Is(err, ErrWriteNotFound)
	return result, err
}

// findEarlierResult answers a resend whose first attempt went to a former target of the alias of collection. For any
// other call it returns nil twice. A request ID depends on the collection and its schema, so call runs for each target.
func (s *Server) findEarlierResult(
	ctx context.Context, collection *Collection, call func(*Server) (*milvuspb.MutationResult, error),
) (*milvuspb.MutationResult, error) {
	backend, canFindWrites := s.backend.(ResendBackend)
	if !canFindWrites || collection.GetAlias() == "" {
		return nil, nil
	}
	for _, target := range backend.ListFormerTargets(collection) {
		// The Node SDK's key cannot tell a resend from an equal write to the former target's own name.
		if findIdempotencyKey(ctx, target) == "" {
			continue
		}
		lookup := &lookupBackend{ResendBackend: backend, target: target}
		if result, err := call(NewServer(lookup)); lookup.isConclusive {
			return result, err
		}
	}
	return nil, nil
}

// retargetedPut has the schema timestamp of target. REST, or an SDK after a refusal, builds a resend for the current one.
type retargetedPut struct {
	putRequest
	target *Collection
}

func (r retargetedPut) GetSchemaTimestamp() uint64 { return getSchemaTimestamp(r.target) }

func (s *Server) findEarlierPut(
	ctx context.Context, collection *Collection, request putRequest, operation record.Operation,
) (*milvuspb.MutationResult, error) {
	return s.findEarlierResult(ctx, collection, func(lookup *Server) (*milvuspb.MutationResult, error) {
		return lookup.putRows(ctx, retargetedPut{request, lookup.backend.(*lookupBackend).target}, operation)
	})
}

func (s *Server) findEarlierDelete(
	ctx context.Context, collection *Collection, request *milvuspb.DeleteRequest,
) (*milvuspb.MutationResult, error) {
	return s.findEarlierResult(ctx, collection, func(lookup *Server) (*milvuspb.MutationResult, error) {
		return lookup.runDelete(ctx, request)
	})
}
