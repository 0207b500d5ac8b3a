package unary

import "context"

// HasSentGoAway reports whether the client of the call of ctx may have opened the successor of its connection.
func HasSentGoAway(ctx context.Context) bool {
	call := FindCall(ctx)
	if call == nil {
		return false
	}
	s := call.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.drain == drainAnnounced || s.drain >= drainFinishing
}
