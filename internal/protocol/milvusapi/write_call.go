package milvusapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// A write is checked against the current catalog, which can refuse the resend of an applied one. So a call that may be a
// resend gets a status that means "no row was written" only if no log has, or will admit, its first attempt. See
// journal/protocol/refused-resends.md.

// writeFunc executes a write with a Server, whose backend may only look for it.
type writeFunc func(*Server) (*milvuspb.MutationResult, error)

// writeCall is one insert, upsert or delete of a client, through all of its executions and lookups.
type writeCall struct {
	collectionName, partitionName string
	// fieldsData is nil for a delete, and for rows that run decodes.
	fieldsData []*schemapb.FieldData
	run        writeFunc

	// outdatedPut is set if the last execution was refused because a field has been added since the call was built.
	outdatedPut *outdatedPut
	// adaptsRows makes an execution write such a call for the current schema.
	adaptsRows bool
	// matchedHashes has the content hashes and fingerprints for which a lookup has found an equal write.
	matchedHashes []uint64
	// goAttempts has the content hashes of a call of the Go SDK.
	goAttempts []goAttempt
}

func newPutCall(request putRequest, run writeFunc) *writeCall {
	return &writeCall{
		collectionName: request.GetCollectionName(), partitionName: request.GetPartitionName(),
		fieldsData: request.GetFieldsData(), run: run,
	}
}

// RunRowPut calls put, which decodes JSON rows for the schema that its Server describes, and inserts or upserts them. It
// also calls put to look for an earlier attempt, since those rows can be invalid for the current schema.
func (s *Server) RunRowPut(
	ctx context.Context, collectionName, partitionName string, put func(*Server) (*milvuspb.MutationResult, error),
) (*milvuspb.MutationResult, error) {
	return s.runWriteCall(ctx, &writeCall{collectionName: collectionName, partitionName: partitionName, run: put})
}

// runWriteCall is the entry of every write.
func (s *Server) runWriteCall(ctx context.Context, call *writeCall) (*milvuspb.MutationResult, error) {
	if s.call != nil {
		// The put of RunRowPut has called Insert or Upsert.
		return call.run(s)
	}
	server := &Server{backend: s.backend, call: call}
	result, err := call.run(server)
	backend, canFindWrites := s.backend.(ResendBackend)
	if canFindWrites && errors.Is(err, ErrBackpressure) {
		result, err = server.reviewBackpressure(ctx, backend, err)
	}
	if canFindWrites && isRefusal(err) {
		result, err = server.reviewRefusal(ctx, backend, err)
	}
	call.recordOutcome(ctx, err)
	if errors.Is(err, ErrUnavailable) && mayBeResend(ctx) {
		err = fmt.Errorf(
			"%w; if this is a resend, an earlier attempt may have been applied, so repeat the call unchanged",
			err,
		)
	}
	return result, err
}

// reviewBackpressure returns the result of a keyed call that the logs have wholly, completes one that only some have, and
// otherwise returns refusal. It revokes no tokens, because refusal covers only this attempt.
func (s *Server) reviewBackpressure(
	ctx context.Context, backend ResendBackend, refusal error,
) (*milvuspb.MutationResult, error) {
	collection, err := backend.FindCachedCollection(ctx, s.call.collectionName)
	if err != nil || findApplicationKey(ctx, collection) == "" {
		return nil, refusal
	}
	result, err := s.lookUpCandidates(lookupBackend{ResendBackend: backend, target: collection}, s.call.run)
	switch {
	case errors.Is(err, errPartlyWritten):
		return s.completeCall(backend)
	case err != nil:
		return nil, refusal
	}
	return result, nil
}

// completingBackend marks each write as IsPartlyLogged.
type completingBackend struct{ ResendBackend }

func (b completingBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	request.IsPartlyLogged = true
	return b.ResendBackend.Write(ctx, request)
}

// completeCall executes a keyed call that only some logs have. It must not wait for the end of a backpressure, since those
// logs can forget the key first, and would then apply their rows again.
func (s *Server) completeCall(backend ResendBackend) (*milvuspb.MutationResult, error) {
	return s.call.run(&Server{backend: completingBackend{backend}, call: s.call})
}

// isRefusal reports whether err tells the application that the call has written no row, and is not retried as it is.
func isRefusal(err error) bool {
	return isNameDependent(err) && !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrMalformed)
}

// reviewRefusal returns the result of a call whose execution has ended with refusal.
func (s *Server) reviewRefusal(
	ctx context.Context, backend ResendBackend, refusal error,
) (*milvuspb.MutationResult, error) {
	result, err := s.findFirstAttempt(ctx, backend, refusal)
	isAbsent, outdated := errors.Is(err, ErrWriteNotFound), s.call.outdatedPut
	switch {
	case outdated != nil && isAbsent && outdated.hasEveryValue(ctx) && outdated.recordMismatch(ctx):
		s.call.adaptsRows = true
		return s.call.run(s)
	case outdated != nil && errors.Is(err, errPartlyWritten) && !outdated.hasMaskedKey:
		// The request ID is that of the first attempt, so this execution completes it.
		s.call.adaptsRows = true
		if result, retryError := s.completeCall(backend); !isRefusal(retryError) {
			return result, retryError
		}
	case isAbsent:
		return nil, refusal
	}
	return result, err
}

// recordOutcome exempts the connection's later equal calls from the lookup, unless the SDK sends this call again.
func (c *writeCall) recordOutcome(ctx context.Context, err error) {
	if errors.Is(err, ErrUnavailable) {
		c.recordRefusedAttempt(ctx)
	}
	// A later call of Node has another hash, so an equal one after a success is a further resend.
	isAnswered := errors.Is(err, ErrOutcomeUnknown) || err == nil && findNodeCallKey(ctx) == ""
	if !isAnswered {
		return
	}
	for _, hash := range c.matchedHashes {
		getConnectionHistory(ctx).recordRefusal(hash)
	}
}
