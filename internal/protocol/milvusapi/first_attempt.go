package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/access"
)

var errPartlyWritten = NewError(ErrOutcomeUnknown, "this call wrote nothing, because an earlier attempt with its key "+
	"may have written some of its rows before the collection changed; read the rows, and send them with a new key")

// findFirstAttempt returns ErrWriteNotFound unless a collection that has had the call's name may have an earlier attempt
// of it. It returns the result of a keyed attempt that the name's current collection has wholly.
func (s *Server) findFirstAttempt(
	ctx context.Context, backend ResendBackend, refusal error,
) (*milvuspb.MutationResult, error) {
	if !mayBeResend(ctx) {
		return nil, ErrWriteNotFound
	}
	name := s.call.collectionName
	collection, err := backend.FindCachedCollection(ctx, name)
	switch {
	case errors.Is(err, ErrCollectionNotFound):
		collection = &Collection{Name: name}
	case err != nil:
		return nil, err
	default:
		if result, err := s.findInCurrentTarget(ctx, backend, collection, refusal); !errors.Is(err, ErrWriteNotFound) {
			return result, err
		}
	}
	targets, err := backend.ListFormerTargets(ctx, collection)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		if collection.GetCollection() == nil && !mayWriteFormerTarget(ctx, target, name) {
			continue
		}
		if err := s.checkFormerTarget(ctx, backend, target, name, s.call.run); err != nil {
			return nil, err
		}
		if key := findApplicationKey(ctx, target); key != "" {
			if err := checkFormerKey(ctx, backend, target, name, key); err != nil {
				return nil, err
			}
		}
	}
	return nil, ErrWriteNotFound
}

// mayWriteFormerTarget reports whether the caller has its privilege on target, or had it there through name.
func mayWriteFormerTarget(ctx context.Context, target *Collection, name string) bool {
	return access.CheckScope(
		ctx,
		access.Scope{Database: getDatabase(ctx), Collection: getLocalName(ctx, name)},
	) == nil ||
		access.CheckScope(ctx, access.GetScope(target)) == nil
}

func (s *Server) findInCurrentTarget(
	ctx context.Context, backend ResendBackend, collection *Collection, refusal error,
) (*milvuspb.MutationResult, error) {
	key := findApplicationKey(ctx, collection)
	if key == "" && !mayBeUnkeyedResend(ctx) {
		return nil, ErrWriteNotFound
	}
	result, err := s.lookUpCandidates(lookupBackend{
		ResendBackend: backend, target: collection, revocation: NewTokenRevocation(),
	}, s.call.run)
	switch isAbsent := errors.Is(err, ErrWriteNotFound); {
	case errors.Is(err, errEqualFormerWrite) && errors.Is(refusal, ErrSchemaMismatch):
		return nil, errEqualEarlierSchemaWrite
	case errors.Is(err, errEqualFormerWrite):
		return nil, NewError(ErrOutcomeUnknown, "this call wrote nothing, because it may be the resend of an equal "+
			"write that was applied before the collection changed; a new call fails with: %v", refusal)
	case !isAbsent || key == "" || len(listRecentlyMaskingFields(getSchema(collection))) == 0:
		return result, err
	}
	// An SDK that has reloaded its schema builds a resend with other columns, so only its marker matches.
	lookup := &WriteRequest{Collection: collection, CallHash: hashCall(key, GetRequestedName(collection), collection)}
	isLogged, err := backend.FindCall(ctx, lookup, "")
	if isLogged {
		return nil, NewError(ErrOutcomeUnknown, "this call wrote nothing, because one with its key was applied, which "+
			"can have had these rows before a field was added; read the rows, and use a new key for each call")
	}
	return nil, cmp.Or(err, ErrWriteNotFound)
}

// lookUpCandidates looks for the write of run in each form that the target of template can have had at its first attempt.
func (s *Server) lookUpCandidates(template lookupBackend, run writeFunc) (*milvuspb.MutationResult, error) {
	for _, candidate := range s.call.listCandidates(template.target) {
		lookup := template
		lookup.target = candidate
		if result, err := s.lookUpCall(&lookup, run); !errors.Is(err, ErrWriteNotFound) {
			return result, err
		}
	}
	return nil, ErrWriteNotFound
}

// listCandidates returns target with the call's partition, under its current schema and under each earlier one for which
// the call can have had another request ID.
func (c *writeCall) listCandidates(target *Collection) []*Collection {
	_, err := findPartitionID(target, c.partitionName)
	if err != nil && schema.FindHiddenField(getSchema(target), schema.PartitionField) != nil {
		// A request ID has the name of its partition, and not the ID.
		target = proto.CloneOf(target)
		getSchema(target).Partitions = append(getSchema(target).Partitions, &seguepb.Partition{Name: c.partitionName})
	}
	fields := listRecentlyMaskingFields(getSchema(target))
	// This field needs no clock.
	if field := findAddedFieldAsKey(getSchema(target), c.fieldsData); field != nil && !slices.Contains(fields, field) {
		fields = append(fields, field)
	}
	candidates := []*Collection{target}
	for _, field := range fields {
		candidates = append(candidates, removeFieldsFrom(target, field))
	}
	return candidates
}
