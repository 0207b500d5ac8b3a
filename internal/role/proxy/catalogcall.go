package proxy

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/unary"
)

// The leader refuses a catalog call that may be the resend of a recorded one. This file identifies each gRPC call for
// it, and reports which calls no client can resend.

// maxAnsweredHashCount bounds answeredCalls. A missing entry can only cause a refusal.
const maxAnsweredHashCount = 1024

// clientCall is a client's gRPC call that may change the catalog.
type clientCall struct {
	precondition.Call
	headers milvusapi.ResendHeaders
	// isSent is set once the leader may have recorded the call.
	isSent bool
	// equalCallIDs has the earlier calls that the leader has named in its last response.
	equalCallIDs []uint64
	// accessCall takes the leader's part for a change of the users and roles.
	accessCall access.Call
}

type clientCallKey struct{}

// getClientCall returns a call without an ID for a REST request.
func getClientCall(ctx context.Context) *clientCall {
	if call, isGRPC := ctx.Value(clientCallKey{}).(*clientCall); isGRPC {
		return call
	}
	return &clientCall{}
}

// interceptCatalogCalls returns the interceptor of config, with a clientCall for each method that is not short.
// sendNotice tells the leader that a call will not be resent, and may block.
func interceptCatalogCalls(
	config unary.Config,
	sendNotice func(callID uint64),
	checkResend func(context.Context) error,
) grpc.UnaryServerInterceptor {
	confirmDelivery := func(call *clientCall) {
		if call.accessCall.MayBeStored() {
			call.accessCall.ConfirmDelivery()
		} else {
			sendNotice(call.ID)
		}
	}
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if config.MethodTraits[info.FullMethod].IsShort {
			return config.Interceptor(ctx, request, info, handler)
		}
		call, err := newClientCall(ctx, info.FullMethod, request.(proto.Message))
		if err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "encode the request: %v", err)
		}
		answered := unary.GetConnectionState[answeredCalls](ctx)
		if ended := answered.beginCall(call); ended != nil {
			go confirmDelivery(ended)
		}
		call.accessCall.Call = call.Call
		callContext := access.WithCall(context.WithValue(ctx, clientCallKey{}, call), &call.accessCall)
		if !call.IsFirstAttempt && slices.Contains(nameDependentChanges, path.Base(info.FullMethod)) {
			handler = checkResendIfNotFound(handler, checkResend)
		}
		response, err := config.Interceptor(callContext, request, info, handler)
		if call.accessCall.MayBeStored() {
			call.isSent, call.equalCallIDs = true, call.accessCall.EqualIDs
		}
		// The SDKs resend a call after UNAVAILABLE unless they have abandoned it. A key counts for any connection.
		mayBeResent := status.Code(err) == codes.Unavailable && ctx.Err() == nil || call.headers.IdempotencyKey != ""
		if !call.isSent || mayBeResent {
			return response, err
		}
		answered.recordAnswer(call)
		// The hash of a Node call matches no new call, so it stays recorded, in case a load balancer sends the ACK.
		if call.headers.NodeCallKey == "" {
			unary.RunAfterDelivery(ctx, func() { confirmDelivery(call) })
		}
		return response, err
	}
}

// nameDependentChanges are the catalog changes that fail for an absent name. Loads are omitted, because they must not
// depend on the leader.
var nameDependentChanges = []string{
	"CreatePartition", "DropPartition", "AddCollectionField", "AlterCollection", "RenameCollection", "CreateIndex",
	"DropIndex", "ReleaseCollection", "ReleasePartitions", "CreateAlias", "AlterAlias",
}

// checkResendIfNotFound keeps handler from reporting an absent name for a call whose first attempt may have been
// applied before that name was removed.
func checkResendIfNotFound(handler grpc.UnaryHandler, checkResend func(context.Context) error) grpc.UnaryHandler {
	return func(ctx context.Context, request any) (any, error) {
		response, err := handler(ctx, request)
		if errors.Is(err, milvusapi.ErrCollectionNotFound) || errors.Is(err, milvusapi.ErrAliasNotFound) ||
			errors.Is(err, milvusapi.ErrPartitionNotFound) {
			// Any other error is that of a leader without the method.
			if err := checkResend(
				ctx,
			); errors.Is(err, milvusapi.ErrOutcomeUnknown) ||
				errors.Is(err, milvusapi.ErrUnavailable) {
				return nil, err
			}
		}
		return response, err
	}
}

func newClientCall(ctx context.Context, method string, request proto.Message) (*clientCall, error) {
	headers := milvusapi.ParseResendHeaders(ctx)
	prefix := fmt.Appendf(nil, "%s %q %q ", method, headers.IdempotencyKey, headers.NodeCallKey)
	prefix = append(prefix, milvusapi.GetDatabaseHeader(ctx)...)
	content, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(prefix, milvusapi.OmitPasswords(request))
	digest := sha256.Sum256(content)
	return &clientCall{headers: headers, Call: precondition.Call{
		ID:             rand.Uint64() | 1,
		RequestHash:    binary.LittleEndian.Uint64(digest[:]),
		IsFirstAttempt: headers.IsFirstAttempt,
		IsMarkedResend: milvusapi.IsMarkedAsResend(ctx),
	}}, err
}

// answeredCalls is the state of one connection, on which a client resends a call only after UNAVAILABLE.
type answeredCalls struct {
	mutex sync.Mutex
	// equalCallIDs has, by request hash, the calls of any connection for which this one has answered an equal call.
	equalCallIDs map[uint64][]uint64
	// lastOwnIDs has, by request hash, the last answered call of this connection. Its notice may be in transit.
	lastOwnIDs map[uint64]uint64
	// lastNodeCall is the last answered call with a NodeCallKey, or nil.
	lastNodeCall *clientCall
}

// beginCall sets call.AnsweredIDs. If another call of Node with the same millisecond has been answered, that client's
// clock may be frozen, so that new calls have old hashes. It then returns that call, which needs a notice.
func (a *answeredCalls) beginCall(call *clientCall) (ended *clientCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	call.AnsweredIDs = slices.Clone(a.equalCallIDs[call.RequestHash])
	if ownID := a.lastOwnIDs[call.RequestHash]; ownID != 0 {
		call.AnsweredIDs = append(call.AnsweredIDs, ownID)
	}
	last := a.lastNodeCall
	if last == nil || last.headers.NodeCallKey != call.headers.NodeCallKey || last.RequestHash == call.RequestHash {
		return nil
	}
	a.lastNodeCall = nil
	return last
}

// recordAnswer exempts the later equal calls of the connection from the calls that call may have repeated.
func (a *answeredCalls) recordAnswer(call *clientCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastOwnIDs == nil || max(len(a.lastOwnIDs), len(a.equalCallIDs)) >= maxAnsweredHashCount {
		a.equalCallIDs, a.lastOwnIDs = map[uint64][]uint64{}, map[uint64]uint64{}
	}
	if len(call.equalCallIDs) > 0 {
		a.equalCallIDs[call.RequestHash] = append(a.equalCallIDs[call.RequestHash], call.equalCallIDs...)
	}
	if call.headers.NodeCallKey == "" {
		a.lastOwnIDs[call.RequestHash] = call.ID
	} else {
		a.lastNodeCall = call
	}
}
