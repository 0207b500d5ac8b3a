package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// maxNameAttempts bounds the executions of one request whose collection name keeps moving.
const maxNameAttempts = 3

// maxAlterAttempts lets one concurrent index change for each field of a schema succeed.
const maxAlterAttempts = maxFieldCount

// ErrStaleName is an ErrUnavailable: the request's name no longer has the collection or the settings that it
// resolved to.
var ErrStaleName = fmt.Errorf("%w: the collection of the name has changed", ErrUnavailable)

// ErrConcurrentChange is an ErrUnavailable: a precondition of a catalog call no longer holds.
var ErrConcurrentChange = fmt.Errorf("%w: concurrent change", ErrUnavailable)

// ErrChangeUnconfirmed accompanies the ErrUnavailable of a catalog call that may have stored its change. The call
// may still be sent again.
var ErrChangeUnconfirmed = errors.New("the change may be stored, so repeat the call")

// nameDependentErrors are the failures without an effect that an outdated name can cause.
var nameDependentErrors = []error{
	ErrStaleName, ErrCollectionNotFound, ErrCollectionNotLoaded, ErrSchemaMismatch, ErrPartitionNotFound, ErrInvalid,
}

// GetRequestedName returns the name or alias by which the client has named collection.
func GetRequestedName(collection *Collection) string {
	return cmp.Or(collection.GetAlias(), collection.GetName())
}

// FormatFormerTarget identifies target in an error message. A dropped collection has only a reserved name.
func FormatFormerTarget(target *Collection) string {
	if catalog.IsReservedName(target.GetName()) {
		return fmt.Sprintf("the dropped collection with ID %d", target.GetCollection().GetId())
	}
	return fmt.Sprintf("collection %q", target.GetName())
}

// callWithCurrentName runs a call that uses FindCachedCollection, and runs it again if an outdated name may
// have caused its failure.
func callWithCurrentName[Request interface{ GetCollectionName() string }, Response any](
	ctx context.Context, s *Server, call func(context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	reservation := findReservation(ctx)
	for attemptCount := 1; ; attemptCount++ {
		revision, demandBytes := s.backend.GetRouting().GetDirectoryRevision(), reservation.getDemand()
		response, err := call(ctx, request)
		reservation.restoreDemand(demandBytes)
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

// planFunc checks a call against collection, and returns its change without the collection's ID.
type planFunc func(collection *Collection) (*seguepb.AlterCollectionRequest, error)

// alterIfUnchanged stores the result of plan only in the record revision that plan has checked, and otherwise plans
// again.
func (s *Server) alterIfUnchanged(ctx context.Context, name string, plan planFunc) error {
	for attemptCount := 1; ; attemptCount++ {
		collection, err := s.backend.FindCollection(ctx, name)
		if err != nil {
			return err
		}
		change, err := plan(collection)
		if err != nil {
			return err
		}
		record := collection.GetCollection()
		change.CollectionId = record.GetId()
		callContext := precondition.AppendValue(ctx, precondition.RecordRevisionKey, record.GetHeader().GetRevision())
		err = s.backend.AlterCollection(callContext, change)
		if !errors.Is(err, ErrConcurrentChange) || attemptCount == maxAlterAttempts {
			return err
		}
	}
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
