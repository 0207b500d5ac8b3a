package wal

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A reservation lasts for reservationTimeout after a conflict, plus reservationTimeoutPerKey for each key.
const (
	reservationTimeout       = 2 * time.Second
	reservationTimeoutPerKey = 50 * time.Microsecond
	// maxReservationTimeout bounds attemptOptions.reservationTimeout. By default, a proxy waits that long for a PING.
	maxReservationTimeout = 10 * time.Second
)

// keyReservation delays later writes of a request's keys while its sender takes a new token, so that they cannot
// starve it.
type keyReservation struct {
	requestID chunk.RequestID
	keyHashes []byte
	// startTime orders the queues. Dependent writes have the same order in every log, so they wait in no cycle.
	startTime uint64
	// arrivalNumber is the admission number that the reservation took when it began.
	arrivalNumber uint64
	// lastRevocation is that of the table when the reservation began. Later revocations wait for its end.
	lastRevocation uint64
	// timer is nil while an attempt waits in the owner.
	timer *time.Timer
	ended chan struct{}
}

func compareReservations(left, right *keyReservation) int {
	return cmp.Or(cmp.Compare(left.startTime, right.startTime), bytes.Compare(left.requestID[:], right.requestID[:]))
}

// newReservation returns a reservation that is in no queue.
func (r *reservationTable) newReservation(request *appendAttempt) *keyReservation {
	startTime := request.startTime
	// The parts of a blind write do not wait for each other, so its position need not depend on another clock.
	if request.isBlind || startTime == 0 {
		r.lastArrivalTime = max(uint64(time.Now().UnixNano()), r.lastArrivalTime) + 1
		startTime = r.lastArrivalTime
	}
	return &keyReservation{requestID: chunk.RequestID(request.Append.RequestId), startTime: startTime}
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
	// queues has the reservations of each key, in the order of compareReservations.
	queues map[keyHash][]*keyReservation
	// lastArrivalTime is the highest startTime that the owner has assigned.
	lastArrivalTime uint64
	// lastRevocation is the admission number of the last revokeTokens.
	lastRevocation uint64
}

// getLastRevocation returns the admission number of the last revocation that does not wait for request.
func (r *reservationTable) getLastRevocation(request *seguepb.AppendIfRequest) uint64 {
	if reservation := r.findReservation(request); reservation != nil {
		return reservation.lastRevocation
	}
	return r.lastRevocation
}

// findReservation returns nil if request has none.
func (r *reservationTable) findReservation(request *seguepb.AppendIfRequest) *keyReservation {
	return r.byRequest[chunk.RequestID(request.Append.RequestId)]
}

// reserveKeysLocked returns the request's reservation, without a timer. The caller holds t.keys.mutex.
func (t *term) reserveKeysLocked(r *reservationTable, request *appendAttempt) *keyReservation {
	if reservation := r.findReservation(request.AppendIfRequest); reservation != nil {
		reservation.stopTimer()
		return reservation
	}
	if r.byRequest == nil {
		r.byRequest, r.queues = map[chunk.RequestID]*keyReservation{}, map[keyHash][]*keyReservation{}
	}
	reservation := r.newReservation(request)
	reservation.keyHashes, reservation.ended = slices.Clone(request.KeyHashes), make(chan struct{})
	reservation.arrivalNumber, reservation.lastRevocation = t.takeAdmissionNumber(), r.lastRevocation
	r.byRequest[reservation.requestID] = reservation
	for hash := range slices.Chunk(reservation.keyHashes, keyHashBytes) {
		queue := r.queues[keyHash(hash)]
		index, _ := slices.BinarySearchFunc(queue, reservation, compareReservations)
		r.queues[keyHash(hash)] = slices.Insert(queue, index, reservation)
	}
	return reservation
}

// reserveKeysUntilTimeoutLocked is reserveKeysLocked with a timer that ends the reservation.
func (t *term) reserveKeysUntilTimeoutLocked(r *reservationTable, request *appendAttempt) {
	reservation := t.reserveKeysLocked(r, request)
	timeout := min(cmp.Or(request.reservationTimeout, reservationTimeout), maxReservationTimeout)
	timeout += time.Duration(len(request.KeyHashes)/keyHashBytes) * reservationTimeoutPerKey
	reservation.timer = time.AfterFunc(timeout, func() {
		t.keys.mutex.Lock()
		defer t.keys.mutex.Unlock()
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
		r.queues[key] = slices.DeleteFunc(
			r.queues[key],
			func(other *keyReservation) bool { return other == reservation },
		)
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
func (r *reservationTable) findPredecessor(request *appendAttempt) *keyReservation {
	if len(r.queues) == 0 {
		return nil
	}
	own := r.findReservation(request.AppendIfRequest)
	if own == nil {
		own = r.newReservation(request)
	}
	for hash := range slices.Chunk(request.KeyHashes, keyHashBytes) {
		queue := r.queues[keyHash(hash)]
		index := len(queue)
		if hasUncachedToken(request.AppendIfRequest) {
			index, _ = slices.BinarySearchFunc(queue, own, compareReservations)
		}
		if index > 0 {
			return queue[index-1]
		}
	}
	return nil
}
