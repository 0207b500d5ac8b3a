package milvusapi

import (
	"context"
	"errors"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/transport/unary"
)

// MethodPrefix starts the full gRPC name of every method of the Milvus service.
const MethodPrefix = "/milvus.proto.milvus.MilvusService/"

// NewTransportConfig returns the configuration that a gRPC server needs to serve a Server. inlineBackend and guard
// may be nil.
func NewTransportConfig(budget *MemoryBudget, inlineBackend InlineBackend, guard *access.Guard) unary.Config {
	config := unary.Config{
		RefuseMethod:       refuseUnknownMethod,
		Reserve:            budget.reserveMessage,
		BodyTimeout:        BodyTimeout,
		GetBodyTimeoutCode: getRefusalCode,
		MaxResponseBytes:   MaxResponseBytes,
		Interceptor:        callInterceptor{guard}.interceptCall,
		// After a GOAWAY, Node cancels the next keepalive PING of grpc-js, which then drops its open calls.
		NeedsIdleGoAway: isNodeSDK,
		MethodTraits:    listMethodTraits(),
	}
	if inlineBackend != nil {
		server := &inlineServer{backend: inlineBackend, guard: guard}
		config.InlineHandlers = map[string]unary.InlineHandler{MethodPrefix + "Search": server.startSearch}
	}
	return config
}

// requestQualifier is a Server, or a service that embeds one.
type requestQualifier interface {
	qualifyRequest(ctx context.Context, method string, request proto.Message) (context.Context, error)
}

type callInterceptor struct{ guard *access.Guard }

// interceptCall applies the checks that all Milvus calls share, and converts their errors.
func (i callInterceptor) interceptCall(
	ctx context.Context,
	request any,
	info *grpc.UnaryServerInfo,
	handler grpc.UnaryHandler,
) (any, error) {
	method, isMilvus := strings.CutPrefix(info.FullMethod, MethodPrefix)
	if !isMilvus {
		return handler(ctx, request)
	}
	ctx, err := AuthorizeMethod(ctx, i.guard, getHeader(ctx, authorizationHeader), method)
	if err == nil {
		ctx, err = info.Server.(requestQualifier).qualifyRequest(ctx, method, request.(proto.Message))
	}
	if err == nil {
		err = checkMessage(request)
	}
	if err != nil {
		return encodeError(method, err)
	}
	response, err := runHandler(ctx, method, request, handler)
	if err != nil {
		return encodeError(method, err)
	}
	return response, nil
}

func checkMessage(request any) error {
	if timed, hasTime := request.(interface{ GetTimeStamp() uint64 }); hasTime && timed.GetTimeStamp() != 0 {
		return newUnsupportedError("time_stamp")
	}
	return checkKnownFields(request.(proto.Message))
}

// refuseUnknownMethod answers the methods that are missing from the service definition.
func refuseUnknownMethod(fullMethod string) error {
	if fullMethod == MethodPrefix+"AlterCollectionSchema" {
		// After this code, pymilvus 3 adds a field by the call of Milvus 2.6. No other supported SDK has this method.
		return status.Error(codes.Unimplemented, newUnsupportedError(
			"the AlterCollectionSchema call; AddCollectionField is the only change of fields").Error())
	}
	if method, isMilvus := strings.CutPrefix(fullMethod, MethodPrefix); isMilvus {
		return newUnsupportedMethodStatus(method)
	}
	return status.Errorf(codes.Unimplemented, "unknown method %s", fullMethod)
}

// newUnsupportedMethodStatus avoids Unimplemented, which the Node SDK turns into an empty success.
func newUnsupportedMethodStatus(method string) error {
	return status.Error(codes.InvalidArgument, newUnsupportedError("the %s call", method).Error())
}

// encodeError returns err as a gRPC status, or as a response of method that holds only a Status.
func encodeError(method string, err error) (any, error) {
	if status.Code(err) == codes.Unimplemented {
		return nil, newUnsupportedMethodStatus(method)
	} else if errors.Is(err, unary.ErrPanicked) {
		return nil, unary.ErrPanicked
	}
	errorCodes, reason := GetErrorCodes(err), strings.ToValidUTF8(err.Error(), "?")
	if errorCodes.GRPCCode != codes.OK {
		return nil, status.Error(errorCodes.GRPCCode, reason)
	}
	//nolint:staticcheck // The Node SDK reads ErrorCode.
	failure := &commonpb.Status{Code: errorCodes.Code, ErrorCode: errorCodes.LegacyCode, Reason: reason, Detail: reason}
	output := milvuspb.File_milvus_proto.Services().
		ByName("MilvusService").
		Methods().
		ByName(protoreflect.Name(method)).
		Output()
	if output == failure.ProtoReflect().Descriptor() {
		return failure, nil
	}
	responseType, lookupError := protoregistry.GlobalTypes.FindMessageByName(output.FullName())
	statusField := output.Fields().ByName("status")
	if lookupError != nil || statusField == nil {
		return nil, status.Error(codes.InvalidArgument, reason)
	}
	response := responseType.New()
	response.Set(statusField, protoreflect.ValueOfMessage(failure.ProtoReflect()))
	return response.Interface(), nil
}
