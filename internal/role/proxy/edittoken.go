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

// withEditToken returns method with the token exchange of one catalog call, whose attempts must all use the result.
// It confirms the caller between receiving a token and sending it, so the leader can refuse an attempt that arrives
// after a later call. A released leader returns no token, and applies the first attempt.
func withEditToken[Client, Request, Response any](
	method leaderMethod[Client, Request, Response],
) leaderMethod[Client, Request, Response] {
	var token, attemptedToken string
	return func(client Client, ctx context.Context, request Request, _ ...grpc.CallOption) (*Response, error) {
		ctx = precondition.AppendValue(ctx, precondition.AttemptedTokenKey, attemptedToken)
		for {
			var trailer metadata.MD
			tokenContext := precondition.AppendValue(ctx, precondition.TokenKey, cmp.Or(token, precondition.PlaceholderToken))
			response, err := method(client, tokenContext, request, grpc.Trailer(&trailer))
			newToken := cmp.Or(trailer.Get(precondition.TokenKey)...)
			if status.Code(err) != codes.Aborted || newToken == "" {
				attemptedToken = cmp.Or(attemptedToken, token)
				return response, err
			}
			if err := confirmEditCaller(ctx); err != nil {
				return nil, status.Errorf(codes.Canceled, "the caller has not confirmed that it still waits: %v", err)
			}
			token = newToken
		}
	}
}

func confirmEditCaller(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, editConfirmationTimeout)
	defer cancel()
	return unary.ConfirmCaller(ctx)
}
