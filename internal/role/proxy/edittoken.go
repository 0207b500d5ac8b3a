package proxy

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/unary"
)

// editConfirmationTimeout bounds the wait for the caller's acknowledgement of a PING.
const editConfirmationTimeout = 10 * time.Second

// leaderMethod is a method of a generated gRPC client.
type leaderMethod[Client, Request, Response any] = func(
	Client, context.Context, Request, ...grpc.CallOption,
) (*Response, error)

// editTokens is the state that the attempts of one catalog call share.
type editTokens struct {
	// attempted is the first token of an attempt that the leader may have admitted.
	current, attempted string
}

// withEditToken returns method with the token exchange of one catalog call.
// It confirms the caller between receiving a token and sending it, so the leader can refuse an attempt that arrives
// after a later call.
func withEditToken[Client, Request, Response any](
	tokens *editTokens, method leaderMethod[Client, Request, Response],
) leaderMethod[Client, Request, Response] {
	return func(client Client, ctx context.Context, request Request, _ ...grpc.CallOption) (*Response, error) {
		ctx = precondition.AppendValue(ctx, precondition.AttemptedTokenKey, tokens.attempted)
		call := getClientCall(ctx)
		ctx, call.isSent = precondition.AppendCall(ctx, call.Call), true
		for {
			var trailer metadata.MD
			token := cmp.Or(tokens.current, precondition.PlaceholderToken)
			tokenContext := precondition.AppendValue(ctx, precondition.TokenKey, token)
			tokenContext = precondition.AppendValue(
				tokenContext, precondition.ProxyTimeKey, uint64(time.Now().UnixMilli()))
			if stallTime := precondition.GetStallTime(ctx); !stallTime.IsZero() {
				tokenContext = precondition.AppendValue(
					tokenContext,
					precondition.StallDurationKey,
					time.Since(stallTime).String(),
				)
			}
			response, err := method(client, tokenContext, request, grpc.Trailer(&trailer))
			call.equalCallIDs = precondition.DecodeEqualCalls(trailer)
			if err == nil {
				// The request's next catalog call must not count this one as a later call.
				precondition.ClearStallTime(ctx)
			}
			newToken := cmp.Or(trailer.Get(precondition.TokenKey)...)
			if status.Code(err) != codes.Aborted || newToken == "" {
				// The leader has stored no change, so a redirect repeats none.
				if status.Code(err) == codes.Aborted && tokens.attempted == "" &&
					!precondition.GetStallTime(ctx).IsZero() {
					precondition.RecordStallConflict(ctx)
					return nil, err
				}
				tokens.attempted = cmp.Or(tokens.attempted, tokens.current)
				return response, err
			}
			if err := confirmEditCaller(ctx); err != nil {
				return nil, status.Errorf(codes.Canceled, "the caller has not confirmed that it still waits: %v", err)
			}
			tokens.current = newToken
		}
	}
}

func confirmEditCaller(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, editConfirmationTimeout)
	defer cancel()
	return unary.ConfirmCaller(ctx)
}
