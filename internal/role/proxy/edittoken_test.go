package proxy

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// mockLeaderConnection passes each change's metadata to respond, as that of an incoming call.
type mockLeaderConnection struct {
	grpc.ClientConnInterface
	respond func(ctx context.Context) (code codes.Code, token string)
}

func (c mockLeaderConnection) Invoke(ctx context.Context, method string, _, _ any, options ...grpc.CallOption) error {
	if method == seguepb.Admin_ListDroppedCollections_FullMethodName {
		return nil
	}
	sent, _ := metadata.FromOutgoingContext(ctx)
	code, token := c.respond(metadata.NewIncomingContext(ctx, sent))
	for _, option := range options {
		if trailer, isTrailer := option.(grpc.TrailerCallOption); isTrailer {
			*trailer.TrailerAddr = metadata.Pairs(precondition.TokenKey, token)
		}
	}
	return status.Error(code, "mock response")
}

func newMockLeaderClient(respond func(context.Context) (codes.Code, string)) *leaderClient {
	connect := func() (grpc.ClientConnInterface, error) { return mockLeaderConnection{respond: respond}, nil }
	return &leaderClient{connect: connect, retryTimeout: testTimeout}
}

type catalogCall func(context.Context, *leaderClient) error

func runForEachCatalogCall(t *testing.T, check func(*testing.T, catalogCall)) {
	for name, call := range map[string]catalogCall{
		"create": func(ctx context.Context, client *leaderClient) error { return client.CreateCollection(ctx, nil) },
		"alter":  func(ctx context.Context, client *leaderClient) error { return client.AlterCollection(ctx, nil) },
		"drop":   func(ctx context.Context, client *leaderClient) error { return client.DropCollection(ctx, "items") },
		"alias":  func(ctx context.Context, client *leaderClient) error { return client.SetAlias(ctx, nil) },
	} {
		t.Run(name, func(t *testing.T) { check(t, call) })
	}
}

func TestCatalogCallSendsEachNewTokenAndThatOfItsFirstUnknownAttempt(t *testing.T) {
	runForEachCatalogCall(t, checkTokenSequence)
}

func checkTokenSequence(t *testing.T, call catalogCall) {
	steps := []struct {
		expectedToken, expectedAttemptedToken string
		code                                  codes.Code
		newToken                              string
	}{
		{precondition.PlaceholderToken, "", codes.Unavailable, ""},
		{precondition.PlaceholderToken, "", codes.Aborted, "1"},
		{"1", "", codes.Aborted, "2"},
		{"2", "", codes.Unavailable, ""},
		{"2", "2", codes.Aborted, "3"},
		{"3", "2", codes.Unavailable, ""},
		{"3", "2", codes.Unknown, ""},
	}
	client := newMockLeaderClient(func(ctx context.Context) (codes.Code, string) {
		step := steps[0]
		steps = steps[1:]
		require.Equal(t, step.expectedToken, precondition.GetValue(ctx, precondition.TokenKey))
		require.Equal(t, step.expectedAttemptedToken, precondition.GetValue(ctx, precondition.AttemptedTokenKey))
		return step.code, step.newToken
	})
	require.ErrorIs(t, call(t.Context(), client), milvusapi.ErrOutcomeUnknown)
	require.Empty(t, steps)
}

func TestAbandonedCatalogCallDoesNotSendItsToken(t *testing.T) {
	runForEachCatalogCall(t, checkAbandonedCall)
}

func checkAbandonedCall(t *testing.T, call catalogCall) {
	ctx, cancel := context.WithCancel(t.Context())
	attemptCount := 0
	client := newMockLeaderClient(func(context.Context) (codes.Code, string) {
		attemptCount++
		require.Equal(t, 1, attemptCount)
		cancel()
		return codes.Aborted, "1"
	})
	require.ErrorIs(t, call(ctx, client), milvusapi.ErrUnavailable)
}

func TestFailureIsUnconfirmedOnlyAfterAnAttemptWithAToken(t *testing.T) {
	for _, issuesToken := range []bool{false, true} {
		client := newMockLeaderClient(func(ctx context.Context) (codes.Code, string) {
			if issuesToken && precondition.GetValue(ctx, precondition.TokenKey) == precondition.PlaceholderToken {
				return codes.Aborted, "1"
			}
			return codes.Unavailable, ""
		})
		client.retryTimeout = 0
		err := client.SetAlias(t.Context(), nil)
		require.ErrorIs(t, err, milvusapi.ErrUnavailable)
		require.Equal(t, issuesToken, errors.Is(err, milvusapi.ErrChangeUnconfirmed))
	}
}
