package unary

import (
	"context"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// maxDeliveryPingCount bounds the PINGs of RunAfterDelivery in flight.
const maxDeliveryPingCount = 16

// deliveryTimeout is how long a delivery is pending after the end of its call. The connection may be half-open.
const deliveryTimeout = 3 * time.Second

// computeDeliveryMargin returns the part of timeout that is left for the response. A client that reaches its own
// timeout can close the connection before it reads a PING, and its reset proves nothing, because pymilvus resends a
// call that it has canceled. The margin covers a round trip, and the 1% by which gRPC rounds a timeout up.
func computeDeliveryMargin(timeout time.Duration) time.Duration {
	return min(timeout/10, 100*time.Millisecond+timeout/50)
}

// delivery is one action of RunAfterDelivery.
type delivery struct {
	action func()
	// deadline is zero until the call is closed.
	deadline       time.Time
	isAcknowledged bool
}

// confirmations has at most one PING of ConfirmCaller in flight, since clients limit their unanswered PINGs.
type confirmations struct {
	// The ACK of the PING in flight closes current. The callers that have arrived since then wait for next.
	current, next chan struct{}
	// sentDeliveries has the actions of each delivery PING in flight, in order. unsentDeliveries wait for the next.
	sentDeliveries   [][]*delivery
	unsentDeliveries []*delivery
	// isPeerNginx is the result of hasNginxSettings for the first SETTINGS frame.
	isPeerNginx bool
}

// hasNginxSettings recognizes nginx's grpc_pass, which forwards the user agent of its client.
func hasNginxSettings(frame *http2.SettingsFrame) bool {
	tableBytes, hasTableSize := frame.Value(http2.SettingHeaderTableSize)
	windowBytes, _ := frame.Value(http2.SettingInitialWindowSize)
	return hasTableSize && tableBytes == 0 && windowBytes == maxWindowBytes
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
// call of ctx. The client has then received the response, unless it has reset the call. isPending reports whether
// that ACK is still expected, and does not retain the call.
func RunAfterDelivery(ctx context.Context, action func()) (isPending func() bool) {
	call, isCall := ctx.Value(callKey{}).(*Call)
	if !isCall {
		return func() bool { return false }
	}
	session, added := call.session, &delivery{action: action}
	session.runLocked(func() {
		call.deliveryActions = append(call.deliveryActions, added)
		if call.isClosed {
			call.queueDeliveryActions()
		}
	})
	return func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		return !session.isClosed && !added.isAcknowledged &&
			(added.deadline.IsZero() || time.Now().Before(added.deadline))
	}
}

func (c *Call) hasReachedDeliveryMargin() bool {
	return !c.deadline.IsZero() && c.method.traits.UsesDelivery && !time.Now().Before(c.deadline)
}

func (c *Call) queueDeliveryActions() {
	for _, queued := range c.deliveryActions {
		queued.deadline = time.Now().Add(deliveryTimeout)
	}
	c.session.unsentDeliveries = append(c.session.unsentDeliveries, c.deliveryActions...)
	c.deliveryActions = nil
}

// queueDeliveryPing precedes each write. A client that reads the PING together with the response answers it before
// its application can close the connection. No later write can follow the last response of a drained connection.
func (s *session) queueDeliveryPing() {
	isLastWrite := s.drain != notDraining && len(s.calls) == 0
	if len(s.unsentDeliveries) > 0 && (isLastWrite || len(s.sentDeliveries) < maxDeliveryPingCount) {
		_ = s.framer.WritePing(false, deliveryPing)
		s.sentDeliveries, s.unsentDeliveries = append(s.sentDeliveries, s.unsentDeliveries), nil
	}
}

// queuePingBeforeTrailers acts only for nginx, which reads no further if its buffer ends just after the trailers.
// Its ACK never shows that its client has the response. That of an SDK must, so its PING follows the trailers.
func (s *session) queuePingBeforeTrailers(call *Call) {
	if s.isPeerNginx {
		call.queueDeliveryActions()
		s.queueDeliveryPing()
	}
}

func (s *session) finishDelivery() {
	if len(s.sentDeliveries) == 0 {
		return
	}
	for _, acknowledged := range s.sentDeliveries[0] {
		acknowledged.isAcknowledged = true
		go acknowledged.action()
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
