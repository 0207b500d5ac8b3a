package coordinator

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Sync implements seguepb.CoordinatorServer.
func (c *coordinator) Sync(stream seguepb.Coordinator_SyncServer) error {
	arrivalTime := time.Now()
	t, err := c.getTerm(stream.Context())
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.GetRegistration().GetId() == "" {
		return status.Error(codes.InvalidArgument, "the first report has no node ID")
	}
	if !feature.HasBaseline(first.GetRegistration()) {
		return c.excludeNode(stream, first.GetRegistration())
	}
	session := t.scheduler.openSession(first.GetRegistration(), arrivalTime)
	syncutil.Notify(t.scheduler.listingRequested)
	// Receiving has its own goroutine, so that a blocked Send does not make the node look silent.
	received := make(chan error, 1)
	go func() { received <- t.receiveReports(stream, session, first) }()
	var previous *seguepb.NodeDirective
	for {
		select {
		case directive := <-session.directives:
			encoded := node.EncodeDirective(previous, directive)
			node.ShareCollectionRecords(encoded)
			if err := node.CheckDirectiveSize(encoded); err != nil {
				return err
			}
			if err := stream.Send(encoded); err != nil {
				return err
			}
			if first.GetAcceptsDeltas() {
				previous = directive
			}
		case err := <-received:
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case <-session.replaced:
			return status.Errorf(codes.Aborted, "another stream has the node ID %q", session.nodeID)
		case <-t.ctx.Done():
			return errNotLeader
		}
	}
}

// receiveReports returns when the stream ends.
func (t *term) receiveReports(
	stream seguepb.Coordinator_SyncServer,
	session *session,
	report *seguepb.NodeReport,
) (err error) {
	var previous *seguepb.NodeReport
	for ; err == nil; report, err = stream.Recv() {
		node.DecodeReport(previous, report)
		previous = report
		t.scheduler.applyReport(session, report)
		t.maintainer.ObserveReport(report)
		if report.GetWriteGeneration() > t.keeper.GetWriteGeneration() {
			syncutil.Notify(t.gateHints)
		}
	}
	// The end of the term closes every stream, and says nothing about the nodes.
	if t.ctx.Err() == nil {
		t.scheduler.closeSession(session)
		syncutil.Notify(t.scheduler.listingRequested)
	}
	return err
}

// callLeader runs call with a context that also ends with the term. A failure that the next leader may
// not have becomes UNAVAILABLE, which callers retry.
func callLeader[Response any](
	ctx context.Context,
	c *coordinator,
	call func(context.Context, *term) (*Response, error),
) (*Response, error) {
	t, err := c.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	defer t.editor.history.finishCall(ctx)
	response, err := call(callContext, t)
	switch _, hasStatus := status.FromError(err); {
	case err == nil:
		return response, nil
	case t.ctx.Err() != nil || errors.Is(err, catalog.ErrFenced):
		return nil, errNotLeader
	case ctx.Err() != nil:
		return nil, status.FromContextError(ctx.Err()).Err()
	case hasStatus:
		return nil, err
	}
	return nil, status.Error(codes.Unavailable, err.Error())
}

func callMaintainer[Request, Response any](ctx context.Context, c *coordinator,
	method func(maintainer, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	return callLeader(
		ctx,
		c,
		func(ctx context.Context, t *term) (*Response, error) { return method(t.maintainer, ctx, request) },
	)
}

func callEditor[Request any](ctx context.Context, c *coordinator,
	method func(*catalogEditor, context.Context, Request) (uint64, error), request Request,
) (*seguepb.CatalogChange, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.CatalogChange, error) {
		collectionID, err := method(t.editor, ctx, request)
		if err != nil {
			return nil, err
		}
		return &seguepb.CatalogChange{CollectionId: collectionID}, t.editor.waitForProxies(ctx)
	})
}

// CreateCollection implements seguepb.CoordinatorServer.
func (c *coordinator) CreateCollection(
	ctx context.Context,
	request *seguepb.CreateCollectionRequest,
) (*seguepb.CatalogChange, error) {
	return callEditor(ctx, c, (*catalogEditor).createCollection, request)
}

// AlterCollection implements seguepb.CoordinatorServer.
func (c *coordinator) AlterCollection(
	ctx context.Context,
	request *seguepb.AlterCollectionRequest,
) (*seguepb.CatalogChange, error) {
	if count := request.GetReplicaCount(); count > 0 {
		t, err := c.getTerm(ctx)
		if err != nil {
			return nil, err
		}
		if err := t.scheduler.checkQueryNodeCount(count); err != nil {
			return nil, err
		}
	}
	return callEditor(ctx, c, (*catalogEditor).alterCollection, request)
}

// DropCollection implements seguepb.CoordinatorServer.
func (c *coordinator) DropCollection(
	ctx context.Context,
	request *seguepb.DropCollectionRequest,
) (*seguepb.CatalogChange, error) {
	return callEditor(ctx, c, (*catalogEditor).dropCollection, request)
}

// SetAlias implements seguepb.CoordinatorServer.
func (c *coordinator) SetAlias(ctx context.Context, request *seguepb.SetAliasRequest) (*seguepb.CatalogChange, error) {
	return callEditor(ctx, c, (*catalogEditor).setAlias, request)
}

// AcquireBudget implements seguepb.CoordinatorServer.
func (c *coordinator) AcquireBudget(
	ctx context.Context,
	request *seguepb.BudgetRequest,
) (*seguepb.BudgetResponse, error) {
	return callMaintainer(ctx, c, maintainer.AcquireBudget, request)
}

// FlushCollection implements seguepb.CoordinatorServer.
func (c *coordinator) FlushCollection(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	return callMaintainer(ctx, c, maintainer.FlushCollection, request)
}

// CompactCollection implements seguepb.CoordinatorServer.
func (c *coordinator) CompactCollection(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	return callMaintainer(ctx, c, maintainer.CompactCollection, request)
}

// GetCollectionState implements seguepb.CoordinatorServer.
func (c *coordinator) GetCollectionState(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	return callMaintainer(ctx, c, maintainer.GetCollectionState, request)
}

// GetCollectionRecord implements seguepb.CoordinatorServer. The record's epoch shows which changes it includes.
func (c *coordinator) GetCollectionRecord(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionRecord, error) {
	t, err := c.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	if record := t.mirror.GetCollection(request.GetCollectionId()); record != nil {
		return record, nil
	}
	return nil, status.Errorf(codes.NotFound, "collection %d has no record", request.GetCollectionId())
}
