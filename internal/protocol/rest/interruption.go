package rest

import (
	"context"
	"errors"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// ErrIsolated is the cause with which a proxy that is cut off cancels the context of a request.
var ErrIsolated = errors.New("this proxy is cut off from the cluster; use another one")

// explainInterruption replaces the error of a call of method that ErrIsolated has ended, unless that has a class.
func explainInterruption(ctx context.Context, method string, err error) error {
	if !errors.Is(context.Cause(ctx), ErrIsolated) ||
		milvusapi.GetErrorCodes(err) != milvusapi.GetErrorCodes(context.Canceled) {
		return err
	}
	if method == "Search" || method == "HybridSearch" || method == "Query" {
		return milvusapi.NewError(milvusapi.ErrUnavailable, "%v", ErrIsolated)
	}
	return milvusapi.NewError(milvusapi.ErrOutcomeUnknown, "%v", ErrIsolated)
}
