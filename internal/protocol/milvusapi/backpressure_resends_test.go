package milvusapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// refusingBackend answers each write with writeError.
type refusingBackend struct {
	*lookupResultBackend
	writeError error
}

func (b *refusingBackend) Write(context.Context, *WriteRequest) (WriteResult, error) {
	return WriteResult{}, b.writeError
}

func newRefusingServer(t *testing.T, writeError, lookupError error) *Server {
	return NewServer(&refusingBackend{&lookupResultBackend{newChangingBackend(t, nil, nil), lookupError}, writeError})
}

func TestKeyedResendOfAnAppliedWriteSucceedsUnderBackpressure(t *testing.T) {
	server, request := newRefusingServer(t, ErrBackpressure, nil), makeUpsert("", false)
	result, err := server.Upsert(addHeaders(t, "idempotency-key=a"), request)
	require.NoError(t, err)
	assert.EqualValues(t, request.GetNumRows(), result.GetUpsertCnt())

	_, err = server.Upsert(t.Context(), request)
	assert.Equal(t, ErrBackpressure, err, "a call without a key is not looked up")
}

func TestTransientRefusalOfAKeyedWriteCoversOnlyItsAttempt(t *testing.T) {
	for name, test := range map[string]struct{ writeError, lookupError error }{
		"absent":            {ErrBackpressure, ErrWriteNotFound},
		"failed completion": {ErrBackpressure, ErrOutcomeUnknown},
		"failed lookup":     {ErrBackpressure, ErrUnavailable},
		"overload":          {NewError(ErrUnavailable, "overload"), nil},
	} {
		server := newRefusingServer(t, test.writeError, test.lookupError)
		_, err := server.Upsert(addHeaders(t, "idempotency-key=a"), makeUpsert("", false))
		assert.ErrorIs(t, err, test.writeError, name)
		assert.NotErrorIs(t, err, ErrOutcomeUnknown, name)
		assert.ErrorContains(t, err, "an earlier attempt may have been applied", name)
	}
}

// backpressureBackend refuses each write that is not IsPartlyLogged.
type backpressureBackend struct{ *lookupResultBackend }

func (b *backpressureBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	if !request.IsPartlyLogged {
		return WriteResult{}, ErrBackpressure
	}
	return b.lookupResultBackend.Write(ctx, request)
}

func TestBackpressureAdmitsOnlyAKeyedWriteThatSomeLogsHave(t *testing.T) {
	for name, test := range map[string]struct {
		header                     string
		lookupError, expectedError error
		expectedWriteCount         int
	}{
		"partly written": {"idempotency-key=a", ErrOutcomeUnknown, nil, 1},
		"wholly written": {"idempotency-key=a", nil, nil, 0},
		"absent":         {"idempotency-key=a", ErrWriteNotFound, ErrBackpressure, 0},
		"failed lookup":  {"idempotency-key=a", ErrUnavailable, ErrBackpressure, 0},
		"without a key":  {"other=a", ErrOutcomeUnknown, ErrBackpressure, 0},
	} {
		backend := &backpressureBackend{&lookupResultBackend{newChangingBackend(t, nil, nil), test.lookupError}}
		_, err := NewServer(backend).Upsert(addHeaders(t, test.header), makeUpsert("", false))
		assert.ErrorIs(t, err, test.expectedError, name)
		assert.Len(t, backend.mutations, test.expectedWriteCount, name)
	}
}
