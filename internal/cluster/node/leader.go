package node

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrNoLeader reports that no leading coordinator is known yet.
var ErrNoLeader = errors.New("no coordinator has been elected")

// leader is one leading coordinator, as this node knows it.
type leader struct {
	address string
	// ctx ends when the node learns of a successor.
	ctx    context.Context
	cancel context.CancelFunc
	// isSupported is set while the session is open, which checkLeaderRelease has preceded.
	isSupported atomic.Bool
}

// ReplaceLeader reports whether address is a new leader. It keeps the last address while there is none,
// because a leader outlives its etcd key.
func (e *Env) ReplaceLeader(address string) bool {
	e.leaderMutex.Lock()
	defer e.leaderMutex.Unlock()
	previous := e.leader.Load()
	if address == "" || previous != nil && previous.address == address {
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	e.leader.Store(&leader{address: address, ctx: ctx, cancel: cancel})
	if previous != nil {
		previous.cancel()
	}
	return true
}

// GetLeaderConnection returns the connection to the last known leading coordinator, which may have
// stopped leading. A unary call fails with UNAVAILABLE as soon as a successor is elected. Callers retry
// UNAVAILABLE with a new call of this method.
func (e *Env) GetLeaderConnection() (grpc.ClientConnInterface, error) {
	current := e.leader.Load()
	if current == nil {
		return nil, ErrNoLeader
	}
	connection, err := e.Peers.GetConnection(current.address)
	if err != nil {
		return nil, err
	}
	return leaderConnection{connection, current, e.checksLeaderRelease}, nil
}

// leaderConnection cancels the calls to a replaced leader. If that process is paused, they would
// otherwise wait for the connection's keepalive timeout. It sends no call to a leader of an unsupported release.
type leaderConnection struct {
	grpc.ClientConnInterface
	leader        *leader
	checksRelease bool
}

func (c leaderConnection) Invoke(
	ctx context.Context,
	method string,
	request, response any,
	options ...grpc.CallOption,
) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.leader.ctx, cancel)()
	var err error
	if c.checksRelease && !c.leader.isSupported.Load() {
		err = checkLeaderRelease(callContext, c.ClientConnInterface)
	}
	if err == nil {
		err = c.ClientConnInterface.Invoke(callContext, method, request, response, options...)
	}
	if status.Code(err) == codes.Canceled && ctx.Err() == nil && c.leader.ctx.Err() != nil {
		return status.Errorf(codes.Unavailable, "the coordinator at %s no longer leads", c.leader.address)
	}
	return err
}
