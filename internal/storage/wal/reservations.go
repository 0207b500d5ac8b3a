package wal

import (
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A reservation lasts for reservationTimeout after a conflict, plus reservationTimeoutPerKey for each key.
const (
	reservationTimeout       = 2 * time.Second
	reservationTimeoutPerKey = 50 * time.Microsecond
)

// keyReservation delays later writes of a request's keys while its sender takes a new token, so that they cannot
// starve it.
type keyReservation struct {
	requestID chunk.RequestID
	keyHashes []byte
	// lastRevocation is that of the table when the reservation began. Later revocations wait for its end.
	lastRevocation uint64
	// timer is nil while an attempt waits in the owner.
	timer *time.Timer
	ended chan struct{}
}

func (r *keyReservation) stopTimer() {
	if r.timer != nil {
		r.timer.Stop()
		r.timer = nil
	}
}

// reservationTable has the reservations of one collection.
type reservationTable struct {
	byRequest map[chunk.RequestID]*keyReservation
	// queues has the reservations of each key, in the order of their creation.
	queues map[keyHash][]*keyReservation
	// lastRevocation is the admission number of the last revokeTokens.
	lastRevocation uint64
}

// isTokenRevoked reports whether a revocation that does not wait for request has followed its token.
func (r *reservationTable) isTokenRevoked(request *seguepb.AppendIfRequest) bool {
	lastRevocation := r.lastRevocation
	if reservation := r.findReservation(request); reservation != nil {
		lastRevocation = reservation.lastRevocation
	}
	return lastRevocation > request.Token.AdmittedCount && !request.DependsOnRead
}

// findReservation returns nil if request has none.
func (r *reservationTable) findReservation(request *seguepb.AppendIfRequest) *keyReservation {
	return r.byRequest[chunk.RequestID(request.Append.RequestId)]
}

// reserveKeys returns the request's reservation, without a timer. A new one joins the end of each key's queue.
func (r *reservationTable) reserveKeys(request *seguepb.AppendIfRequest) *keyReservation {
	if reservation := r.findReservation(request); reservation != nil {
		reservation.stopTimer()
		return reservation
	}
	if r.byRequest == nil {
		r.byRequest, r.queues = map[chunk.RequestID]*keyReservation{}, map[keyHash][]*keyReservation{}
	}
	reservation := &keyReservation{
		requestID:      chunk.RequestID(request.Append.RequestId),
		keyHashes:      slices.Clone(request.KeyHashes),
		lastRevocation: r.lastRevocation,
		ended:          make(chan struct{}),
	}
	r.byRequest[reservation.requestID] = reservation
	for hash := range slices.Chunk(reservation.keyHashes, keyHashBytes) {
		r.queues[keyHash(hash)] = append(r.queues[keyHash(hash)], reservation)
	}
	return reservation
}

// reserveKeysUntilTimeout is reserveKeys with a timer that ends the reservation. mutex guards the table.
func (r *reservationTable) reserveKeysUntilTimeout(request *seguepb.AppendIfRequest, mutex *sync.Mutex) {
	reservation := r.reserveKeys(request)
	keyCount := len(request.KeyHashes) / keyHashBytes
	reservation.timer = time.AfterFunc(reservationTimeout+time.Duration(keyCount)*reservationTimeoutPerKey, func() {
		mutex.Lock()
		defer mutex.Unlock()
		r.endReservation(reservation)
	})
}

// endReservation does nothing if reservation is nil or has ended.
func (r *reservationTable) endReservation(reservation *keyReservation) {
	if reservation == nil || r.byRequest[reservation.requestID] != reservation {
		return
	}
	for hash := range slices.Chunk(reservation.keyHashes, keyHashBytes) {
		key := keyHash(hash)
		r.queues[key] = slices.DeleteFunc(r.queues[key], func(other *keyReservation) bool { return other == reservation })
		if len(r.queues[key]) == 0 {
			delete(r.queues, key)
		}
	}
	delete(r.byRequest, reservation.requestID)
	if len(r.byRequest) == 0 {
		// A map keeps the memory of its deleted entries.
		r.byRequest, r.queues = nil, nil
	}
	reservation.stopTimer()
	close(reservation.ended)
}

// findPredecessor returns a reservation that precedes the request in the queue of one of its keys, or nil.
func (r *reservationTable) findPredecessor(request *seguepb.AppendIfRequest) *keyReservation {
	if len(r.queues) == 0 {
		return nil
	}
	own := r.findReservation(request)
	for hash := range slices.Chunk(request.KeyHashes, keyHashBytes) {
		queue := r.queues[keyHash(hash)]
		if index := slices.Index(queue, own); index >= 0 {
			queue = queue[:index]
		}
		if len(queue) > 0 {
			return queue[len(queue)-1]
		}
	}
	return nil
}
