package milvusapi

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/transport/unary"
)

// InlineBackend runs the usual searches without a goroutine. Its methods do not block.
type InlineBackend interface {
	NameView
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
	// IsCanceled is cheaper than the error of GetContext, and ignores the deadline.
	IsCanceled() bool
	IsConnectionNearlyFull() bool
	// FinishSearch is called once, and followed by Flush unless StartSearch itself calls it. Several responses may be
	// finished first, to share a packet.
	FinishSearch(result SearchResult, err error)
	Flush()
}

// inlineSearch implements SearchCaller.
type inlineSearch struct {
	*unary.Call
	template *searchTemplate
	request  SearchRequest
	response searchResponse
}

// inlineServer starts the usual searches. It leaves each other one, and each invalid one, to Server.Search.
type inlineServer struct {
	backend   InlineBackend
	guard     *access.Guard
	templates templateCache
}

func (s *inlineServer) startSearch(call *unary.Call, encoded []byte) (isStarted bool) {
	var storage [maxTemplateBytes]byte
	prefix := appendDatabaseField(storage[:0], call.ListHeaderValues(DatabaseHeader))
	encodedTemplate, arguments, isValid := splitSearchRequest(encoded, prefix)
	if !isValid {
		return false
	}
	template := s.templates.findTemplate(s.backend, encodedTemplate)
	if template == nil {
		return false
	}
	search := &inlineSearch{Call: call, template: template}
	if template.fillSearch(getCallReservation(call), &search.request, arguments) != nil {
		return false
	}
	collection := template.plan.collection
	if s.guard != nil &&
		!s.guard.IsPermitted(call.GetAuthorization(), privilegesByMethod["Search"], access.GetScope(collection)) {
		return false
	}
	if mayLackOwnWrite(s.backend, collection, template.request, arguments.guaranteeTimestamp) {
		return false
	}
	if slices.ContainsFunc(call.ListHeaderValues(userAgentHeader), isNodeSDK) {
		return false
	}
	return s.backend.StartSearch(collection, &search.request, search)
}

func (s *inlineSearch) FinishSearch(result SearchResult, err error) {
	if err == nil {
		err = s.response.setResult(&s.template.plan, result)
	}
	if err == nil {
		byteCount := 0
		for _, values := range s.response.columns {
			byteCount += len(values.Data)
		}
		err = getCallReservation(s.Call).ReserveResponse(byteCount + len(s.response.keys.Data))
	}
	switch {
	case err == nil:
		s.QueueResponse(&s.response, nil)
	case isNameDependent(err):
		s.StartHandler()
	default:
		s.QueueResponse(encodeError("Search", err))
	}
}
