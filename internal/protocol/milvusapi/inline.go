package milvusapi

import (
	"context"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/transport/unary"
)

// InlineBackend runs the usual searches without a goroutine. Its methods do not block.
type InlineBackend interface {
	// PeekCollection is FindCachedCollection, but returns nil instead of waiting or failing.
	PeekCollection(name string) *Collection
	// StartSearch is DataBackend.Search with a callback. It returns false, without an effect, for a search that is
	// strong or large.
	StartSearch(collection *Collection, request *SearchRequest, caller SearchCaller) (isStarted bool)
}

// SearchCaller is the client of an inline search. Its methods do not block.
type SearchCaller interface {
	// GetDeadline returns the zero time if there is none.
	GetDeadline() time.Time
	GetContext() context.Context
	// FinishSearch is called once, and followed by Flush. Several responses may be finished first, to share a packet.
	FinishSearch(result SearchResult, err error)
	Flush()
}

// inlineSearch implements SearchCaller.
type inlineSearch struct {
	*unary.Call
	plan searchPlan
}

// startSearch leaves each search that needs more than one read, and each invalid one, to Server.Search.
func startSearch(backend InlineBackend, call *unary.Call, encoded []byte) (isStarted bool) {
	request := &milvuspb.SearchRequest{}
	if proto.Unmarshal(encoded, request) != nil || checkKnownFields(request) != nil {
		return false
	}
	if CheckDatabase(call.GetHeader(databaseHeader)) != nil || CheckDatabase(request.GetDbName()) != nil {
		return false
	}
	collection := backend.PeekCollection(request.GetCollectionName())
	if collection == nil || checkReadable(collection, request.GetPartitionNames()) != nil {
		return false
	}
	search := &inlineSearch{Call: call}
	plan := &search.plan
	if checkSearchFeatures(request) != nil || plan.parseRequest(collection, request) != nil {
		return false
	}
	if plan.parameters.iterator.isIterator || plan.search.Offset > 0 {
		return false
	}
	return backend.StartSearch(collection, plan.search, search)
}

func (s *inlineSearch) FinishSearch(result SearchResult, err error) {
	var response *milvuspb.SearchResults
	if err == nil {
		response, err = s.plan.encodeResult(result)
	}
	switch {
	case err == nil:
		s.QueueResponse(response, nil)
	case isNameDependent(err):
		s.StartHandler()
	default:
		s.QueueResponse(encodeError("Search", err))
	}
}
