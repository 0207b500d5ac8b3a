package unary

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// A call whose credential needs Config.Verify gets no Reservation and no flow-control window until that has returned.
// Its headers, and the data that has arrived, count against two budgets of their own. They are separate, so that
// a call whose data does not fit is still verified, and its repetition needs no verification.

const (
	// maxUnverifiedBytes is the size of each budget. No connection can take more than three quarters of one.
	maxUnverifiedBytes = 32 << 20
	// unverifiedCallBytes covers the call and its goroutine.
	unverifiedCallBytes = 4 << 10
)

// unverifiedBudgets belongs to a Server, and unverifiedShares has one session's part of it.
type (
	unverifiedBudgets struct{ calls, data syncutil.Limiter }
	unverifiedShares  struct{ calls, data atomic.Int64 }
)

// verification is the state of a call until Config.Verify has returned.
type verification struct {
	// frames has the payloads of the DATA frames, and dataBytes their part of the budget.
	frames    [][]byte
	dataBytes int
	// hasLostData is set if a frame did not fit.
	hasLostData bool
}

func (c *Call) newVerificationOverload() error {
	return status.Error(c.getRefusalCode(), "overload: too many calls wait for the check of their passwords")
}

func (c *Call) getRefusalCode() codes.Code {
	if getCode := c.session.server.config.GetBodyTimeoutCode; getCode != nil {
		return getCode(c)
	}
	return codes.Unavailable
}

func (c *Call) startVerification() error {
	s, callBytes := c.session, unverifiedCallBytes
	for _, field := range c.headers {
		callBytes += int(field.Size())
	}
	if !s.server.unverified.calls.TryAcquireShare(&s.unverified.calls, callBytes) {
		return c.newVerificationOverload()
	}
	c.verification = &verification{}
	go func() {
		err := s.server.config.Verify(c.GetContext(), c.GetAuthorization())
		s.server.unverified.calls.ReleaseShare(&s.unverified.calls, callBytes)
		isStarted := false
		s.runLocked(func() { isStarted = !c.isClosed && c.finishVerification(err) })
		if isStarted {
			c.StartHandler()
		}
	}()
	return nil
}

func (c *Call) storeUnverifiedData(data []byte) {
	const sliceBytes = 64
	s, pending := c.session, c.verification
	if pending.hasLostData || !s.server.unverified.data.TryAcquireShare(&s.unverified.data, sliceBytes+len(data)) {
		c.releaseUnverifiedData()
		pending.hasLostData = true
		return
	}
	pending.frames = append(pending.frames, append([]byte(nil), data...))
	pending.dataBytes += sliceBytes + len(data)
}

func (c *Call) releaseUnverifiedData() {
	if pending := c.verification; pending != nil {
		c.session.server.unverified.data.ReleaseShare(&c.session.unverified.data, pending.dataBytes)
		pending.frames, pending.dataBytes = nil, 0
	}
}

// finishVerification ends the call with err, or else admits the data that has arrived. It reports whether the message
// is complete.
func (c *Call) finishVerification(err error) (isComplete bool) {
	frames := c.verification.frames
	if err == nil && c.method == nil {
		err = c.session.server.config.RefuseMethod(c.getHeader(":path"))
	} else if err == nil && c.verification.hasLostData {
		err = c.newVerificationOverload()
	} else if status.Code(err) == codes.Unavailable {
		err = status.Error(c.getRefusalCode(), status.Convert(err).Message())
	}
	c.releaseUnverifiedData()
	c.verification = nil
	for index := 0; err == nil && index < len(frames) && !c.isComplete; index++ {
		err = c.storeData(frames[index])
	}
	if err != nil {
		c.queueError(err)
		return false
	}
	if !c.isInputEnded {
		c.session.acknowledgeData(c.id, &c.unacknowledgedBytes, 0)
	}
	c.checkEndOfInput()
	c.isRunning = c.isComplete && !c.isClosed
	return c.isRunning
}
