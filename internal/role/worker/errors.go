package worker

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

var (
	// ErrDraining reports that the node is stopping. Another node can run the task.
	ErrDraining = errors.New("worker is draining")
	// ErrBusy reports that Config.MaxTaskCount tasks are running.
	ErrBusy = errors.New("worker is busy")
	// ErrMissingCapability reports an operation that this node's role does not run.
	ErrMissingCapability = errors.New("worker lacks the capability")
	// ErrInvalidTask reports a task with a missing or inconsistent field.
	ErrInvalidTask = errors.New("invalid task")
)

// statusCodes gives the gRPC code of the first entry that matches an error.
var statusCodes = []struct {
	err  error
	code codes.Code
}{
	{ErrDraining, codes.Unavailable},
	{filecache.ErrDamaged, codes.Unavailable},
	{ErrBusy, codes.ResourceExhausted},
	{ErrInvalidTask, codes.InvalidArgument},
	{ErrMissingCapability, codes.FailedPrecondition},
	{format.ErrUnsupportedVersion, codes.FailedPrecondition},
	{gate.ErrRefused, codes.FailedPrecondition},
	// The next attempt has the current schema.
	{format.ErrUnknownColumns, codes.Aborted},
	{format.ErrCorrupt, codes.DataLoss},
	{objstore.ErrNotFound, codes.NotFound},
	{objstore.ErrPreconditionFailed, codes.AlreadyExists},
	{wal.ErrTrimmed, codes.Aborted},
	{context.Canceled, codes.Canceled},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
}

// statusError gives an error a gRPC status, and keeps it matchable with errors.Is.
type statusError struct{ error }

func (e *statusError) Unwrap() error { return e.error }

func (e *statusError) GRPCStatus() *status.Status {
	for _, entry := range statusCodes {
		if errors.Is(e.error, entry.err) {
			return status.New(entry.code, e.Error())
		}
	}
	return status.New(codes.Internal, e.Error())
}
