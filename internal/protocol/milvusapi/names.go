package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// maxNameAttempts bounds the executions of one request whose collection name keeps moving.
const maxNameAttempts = 3

// ErrStaleName is an ErrUnavailable: the request's name no longer belongs to the collection that it resolved to.
var ErrStaleName = fmt.Errorf("%w: the name belongs to another collection or to none", ErrUnavailable)

// nameDependentErrors are the failures without an effect that an outdated name can cause.
var nameDependentErrors = []error{
	ErrStaleName, ErrCollectionNotFound, ErrCollectionNotLoaded, ErrSchemaMismatch, ErrInvalid,
}

// GetRequestedName returns the name or alias by which the client has named collection.
func GetRequestedName(collection *Collection) string {
	return cmp.Or(collection.GetAlias(), collection.GetName())
}

// callWithCurrentName runs a call that uses FindCachedCollection, and runs it again if an outdated name may
// have caused its failure.
func callWithCurrentName[Request interface{ GetCollectionName() string }, Response any](
	ctx context.Context, s *Server, call func(context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		revision := s.backend.GetRouting().GetDirectoryRevision()
		response, err := call(ctx, request)
		if err == nil || attemptCount == maxNameAttempts || !isNameDependent(err) {
			return response, err
		}
		if refreshError := s.backend.RefreshNames(ctx, request.GetCollectionName()); refreshError != nil {
			return nil, refreshError
		}
		if s.backend.GetRouting().GetDirectoryRevision() == revision && !errors.Is(err, ErrStaleName) {
			return nil, err
		}
	}
}

func isNameDependent(err error) bool {
	return slices.ContainsFunc(nameDependentErrors, func(sentinel error) bool { return errors.Is(err, sentinel) })
}

// getCurrentRouting returns routing that reflects every alias change, rename and drop that has returned.
func (s *Server) getCurrentRouting(ctx context.Context) (*seguepb.Routing, error) {
	if err := s.backend.RefreshNames(ctx, ""); err != nil {
		return nil, err
	}
	return s.backend.GetRouting(), nil
}

// findByOwnName is FindCollection for the calls that do not accept an alias.
func (s *Server) findByOwnName(ctx context.Context, name string) (*Collection, error) {
	collection, err := s.backend.FindCollection(ctx, name)
	if collection.GetAlias() != "" {
		return nil, newInvalidError("%q is an alias, and this call needs the collection's own name %q",
			name, collection.GetName())
	}
	return collection, err
}
