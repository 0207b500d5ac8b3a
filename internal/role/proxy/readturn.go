package proxy

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/base/syncutil"
)

func (r *read) getQueue() *readQueue { return &r.admittedRoute.queues[r.class] }

// enterQueue returns true if the read must wait for its turn. Then an inline search belongs to the queue, and the caller of
// any other read must call waitForTurn.
func (r *read) enterQueue() (isWaiting bool, err error) {
	queue := r.getQueue()
	isRetry := false
	if queue.backlogStart.Load() != 0 {
		isRetry = r.reader.refusedReads.takeHash(r.hashRequest())
		r.ticket.exceedsShare = r.admittedRoute.readWeight.Load() > r.reader.inFlight.Capacity/2 ||
			r.connection != nil && r.connection.IsConnectionNearlyFull()
	}
	return r.addTicket(r, isRetry)
}

// reenterQueue returns when a read that was parked has a turn again. Its arrival has been counted, so it is a retry: the
// backlog of an outage is no surge, and new reads overtake its excess.
func (r *read) reenterQueue(ctx context.Context, wake chan struct{}) error {
	isWaiting, err := r.addTicket(channelWaiter(wake), true)
	switch {
	case err != nil:
		return err
	case isWaiting:
		return r.waitForTurn(ctx, wake)
	}
	return r.refreshAdmittedRoute()
}

// channelWaiter wakes a read that has a goroutine, also if it began as an inline search.
type channelWaiter chan struct{}

func (w channelWaiter) notifyWaitEnd() { syncutil.Notify(w) }

func (r *read) addTicket(waiter ticketWaiter, isRetry bool) (isWaiting bool, err error) {
	r.ticket.waiter = waiter
	r.isInQueue = true
	isWaiting, err = r.getQueue().addRead(&r.ticket, isRetry, readClock(), r.deadline)
	if err != nil {
		r.isInQueue = false
		r.reader.refusedReads.addHash(r.hashRequest())
	}
	return isWaiting, err
}

// hashRequest returns the same value for each attempt of a read.
func (r *read) hashRequest() uint64 {
	if r.search != nil {
		return xxhash.Sum64(r.search.GetVectors())
	}
	// After an error, the read only counts as a retry of another.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(r.options.Filter)
	return xxhash.Sum64(encoded)
}

func (r *read) notifyWaitEnd() {
	switch {
	case r.loop == nil:
		syncutil.Notify(r.wake)
	case r.ticket.state == ticketRunning:
		r.loop.runnable.AddJob(r)
	default:
		r.loop.refused.AddJob(r)
	}
}

func (r *read) waitForTurn(ctx context.Context, wake <-chan struct{}) error {
	r.timer.Reset(r.deadline - readClock())
	defer r.timer.Stop()
	select {
	case <-wake:
		return r.acceptTurn(r.ticket.state)
	case <-r.timer.C:
		return r.acceptTurn(ticketExpired)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// acceptTurn returns an error unless the wait has ended with a turn.
func (r *read) acceptTurn(state ticketState) error {
	switch state {
	case ticketExpired:
		return fmt.Errorf("%w: the read has waited for earlier reads of collection %q",
			errReadTimeout, r.admittedRoute.collection.GetName())
	case ticketRefused:
		r.reader.refusedReads.addHash(r.hashRequest())
		return errSurge
	}
	r.wasProxyBusy = readClock()-r.ticket.turnTime >= maxShortWait
	return r.refreshAdmittedRoute()
}

func (r *read) refreshAdmittedRoute() error {
	newest, err := r.reader.router.findRoute(r.admittedRoute.collection)
	// A collection that has left the routing and returned has other queues and another readWeight.
	if err == nil && newest.queues == r.admittedRoute.queues {
		r.admittedRoute = newest
	}
	return err
}

// leaveQueue ends the read's wait or turn, if it has one.
func (r *read) leaveQueue() {
	if r.isInQueue {
		r.isInQueue = false
		r.getQueue().removeRead(&r.ticket, r.getNodeLoad(), r.wasProxyBusy, readClock())
	}
}

func (r *read) getNodeLoad() (load nodeLoad) {
	if r.findOpenShard() >= 0 || !r.hasStarted {
		load = unknownNodeLoad
	}
	for _, c := range r.calls {
		if c.state == callAccepted || c.isRefused() {
			load.addResponse(c.getResponse())
		}
	}
	return load
}
