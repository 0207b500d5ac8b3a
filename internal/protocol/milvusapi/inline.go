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
	search, err := s.prepareSearch(call, encoded)
	if err != nil {
		call.QueueResponse(nil, err)
		return true
	}
	return search != nil && s.backend.StartSearch(search.template.plan.collection, &search.request, search)
}

// prepareSearch returns nil for a search that is left to Server.Search. It fails only after a panic.
func (s *inlineServer) prepareSearch(call *unary.Call, encoded []byte) (_ *inlineSearch, err error) {
	defer unary.RecoverPanic(&err)
	var storage [maxTemplateBytes]byte
	prefix := appendDatabaseField(storage[:0], call.ListHeaderValues(DatabaseHeader))
	encodedTemplate, arguments, isValid := splitSearchRequest(encoded, prefix)
	if !isValid {
		return nil, nil
	}
	template := s.templates.findTemplate(s.backend, encodedTemplate)
	if template == nil {
		return nil, nil
	}
	search := &inlineSearch{Call: call, template: template}
	reservation := getCallReservation(call)
	reservation.mustNotWait = true
	fillError := template.fillSearch(reservation, &search.request, arguments)
	if reservation.mustNotWait = false; fillError != nil {
		return nil, nil
	}
	collection := template.plan.collection
	if s.guard != nil &&
		!s.guard.IsPermitted(call.GetAuthorization(), privilegesByMethod["Search"], access.GetScope(collection)) {
		return nil, nil
	}
	if mayLackOwnWrite(s.backend, collection, template.request, arguments.guaranteeTimestamp) {
		return nil, nil
	}
	if slices.ContainsFunc(call.ListHeaderValues(userAgentHeader), isNodeSDK) {
		return nil, nil
	}
	return search, nil
}

func (s *inlineSearch) setResult(result SearchResult) (err error) {
	defer unary.RecoverPanic(&err)
	return s.response.setResult(&s.template.plan, result)
}

func (s *inlineSearch) FinishSearch(result SearchResult, err error) {
	if err == nil {
		err = s.setResult(result)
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
