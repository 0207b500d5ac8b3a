package unary

import (
	"context"
	"slices"
)

// maxDeliveryPingCount bounds the PINGs of RunAfterDelivery in flight.
const maxDeliveryPingCount = 16

// confirmations has at most one PING of ConfirmCaller in flight, since clients limit their unanswered PINGs.
type confirmations struct {
	// The ACK of the PING in flight closes current. The callers that have arrived since then wait for next.
	current, next chan struct{}
	// sentDeliveries has the actions of each delivery PING in flight, in order. unsentDeliveries wait for the next.
	sentDeliveries   [][]func()
	unsentDeliveries []func()
}

type callerCheckKey struct{}

// WithCallerCheck gives the calls of another server a check that fails if their client is known to have left.
func WithCallerCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, callerCheckKey{}, check)
}

// ConfirmCaller returns nil if the client had not abandoned the call of ctx at some time after ConfirmCaller
// began. It sends a PING: frames are handled in order, so a reset that precedes the ACK has canceled ctx by then.
// For a call of another server, it returns ctx.Err(), or the result of the check from WithCallerCheck.
func ConfirmCaller(ctx context.Context) error {
	call, isCall := ctx.Value(callKey{}).(*Call)
	if !isCall {
		if check, hasCheck := ctx.Value(callerCheckKey{}).(func() error); hasCheck && ctx.Err() == nil {
			return check()
		}
		return ctx.Err()
	}
	var acknowledged chan struct{}
	call.session.runLocked(func() { acknowledged = call.session.requestConfirmation() })
	select {
	case <-acknowledged:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// RunAfterDelivery calls action, on another goroutine, if the client acknowledges a PING that follows the end of the
// call of ctx. The client has then received the response, unless it has reset the call.
func RunAfterDelivery(ctx context.Context, action func()) {
	call, isCall := ctx.Value(callKey{}).(*Call)
	if !isCall {
		return
	}
	call.session.runLocked(func() {
		call.deliveryActions = append(call.deliveryActions, action)
		if call.isClosed {
			call.queueDeliveryActions()
		}
	})
}

func (c *Call) queueDeliveryActions() {
	c.session.unsentDeliveries = append(c.session.unsentDeliveries, c.deliveryActions...)
	c.deliveryActions = nil
}

// queueDeliveryPing precedes each write. A client that reads the PING together with the response answers it before
// its application can close the connection.
func (s *session) queueDeliveryPing() {
	if len(s.unsentDeliveries) > 0 && len(s.sentDeliveries) < maxDeliveryPingCount {
		_ = s.framer.WritePing(false, deliveryPing)
		s.sentDeliveries, s.unsentDeliveries = append(s.sentDeliveries, s.unsentDeliveries), nil
	}
}

func (s *session) finishDelivery() {
	if len(s.sentDeliveries) == 0 {
		return
	}
	for _, action := range s.sentDeliveries[0] {
		go action()
	}
	s.sentDeliveries = slices.Delete(s.sentDeliveries, 0, 1)
}

// requestConfirmation returns a channel that is closed at the ACK of a PING that is sent after the call.
func (s *session) requestConfirmation() chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	acknowledged := s.next
	if s.current == nil {
		s.startNextConfirmation()
	}
	return acknowledged
}

func (s *session) finishConfirmation() {
	if s.current != nil {
		close(s.current)
		s.startNextConfirmation()
	}
}

func (s *session) startNextConfirmation() {
	s.current, s.next = s.next, nil
	if s.current != nil {
		_ = s.framer.WritePing(false, confirmationPing)
	}
}
