package wal

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	keyHashBytes = 16
	// A collection's table has two windows. The newer one replaces the older one at windowKeyCount keys, or
	// after windowDuration, which covers the read of a write that depends on one.
	windowKeyCount = 1 << 18
	windowDuration = 30 * time.Second
	// reservationTimeout covers the encoding and the transfer of the largest request.
	reservationTimeout = 2 * time.Second
)

// keyHash identifies a primary key. A collision would lose a write, so the hash is cryptographic.
type keyHash [keyHashBytes]byte

// AppendKeyHashes appends the hash of each primary key to the KeyHashes of a Request.
func AppendKeyHashes(hashes []byte, keys *column.Column) []byte {
	hashes = slices.Grow(hashes, keys.Len()*keyHashBytes)
	for row := range keys.Len() {
		digest := sha256.Sum256(keys.Bytes(row))
		hashes = append(hashes, digest[:keyHashBytes]...)
	}
	return hashes
}

// keyWindow has the admission number of each key's last write in a span of admissions. Appends are numbered from 1.
type keyWindow struct {
	blindWrites, dependentWrites map[keyHash]uint64
	lastNumber                   uint64
	createdAt                    time.Duration
}

func (w *keyWindow) hasBlindWrite(hash keyHash, afterNumber uint64) bool {
	return w.lastNumber > afterNumber && w.blindWrites[hash] > afterNumber
}

// keyTable has the keys of one collection that an AppendIf has written after admission number start.
type keyTable struct {
	start uint64
	// lastPlainAppend is the admission number of the last Append, whose keys are unknown.
	lastPlainAppend uint64
	older, newer    keyWindow
	// reservation is nil, or may have ended.
	reservation *keyReservation
}

// keyReservation delays other writes of a request's keys while its sender omits the superseded rows. Otherwise
// further rows of a large request would be superseded during each resend. Safety does not depend on it.
type keyReservation struct {
	requestID chunk.RequestID
	keys      map[keyHash]struct{}
	ctx       context.Context
	cancel    context.CancelFunc
}

// reserveKeys reserves the keys of request other than supersededRows, unless another request has a reservation.
func (k *keyTable) reserveKeys(ctx context.Context, request *seguepb.AppendIfRequest, supersededRows []uint32) {
	if k.reservation != nil {
		return
	}
	keys := make(map[keyHash]struct{}, len(request.KeyHashes)/keyHashBytes)
	for hashes := request.KeyHashes; len(hashes) > 0; hashes = hashes[keyHashBytes:] {
		keys[keyHash(hashes)] = struct{}{}
	}
	for _, row := range supersededRows {
		delete(keys, keyHash(request.KeyHashes[row*keyHashBytes:]))
	}
	k.reservation = &keyReservation{requestID: chunk.RequestID(request.Append.RequestId), keys: keys}
	k.reservation.ctx, k.reservation.cancel = context.WithTimeout(ctx, reservationTimeout)
}

// checkReservation returns the end of another request's reservation of a key of request, or nil. It ends the
// request's own reservation.
func (k *keyTable) checkReservation(request *seguepb.AppendIfRequest) <-chan struct{} {
	reservation := k.reservation
	if reservation == nil {
		return nil
	}
	if reservation.ctx.Err() != nil || reservation.requestID == chunk.RequestID(request.Append.RequestId) {
		reservation.cancel()
		k.reservation = nil
		return nil
	}
	for hashes := request.KeyHashes; len(hashes) > 0; hashes = hashes[keyHashBytes:] {
		if _, isReserved := reservation.keys[keyHash(hashes)]; isReserved {
			return reservation.ctx.Done()
		}
	}
	return nil
}

func (k *keyTable) rotateWindows(now time.Duration) {
	k.start = max(k.start, k.older.lastNumber)
	k.older, k.newer = k.newer, keyWindow{createdAt: now}
}

// findConflicts returns the refusal of a request whose keys may have been written since its token, or nil.
func (k *keyTable) findConflicts(request *seguepb.AppendIfRequest) *seguepb.AppendResponse {
	base := request.Token.AdmittedCount
	if k.start > base || k.lastPlainAppend > base && !request.IgnoresPlainAppends {
		return newConflictResponse()
	}
	var supersededRows []uint32
	hasDependentWrite := false
	for row := range len(request.KeyHashes) / keyHashBytes {
		hash := keyHash(request.KeyHashes[row*keyHashBytes:])
		if k.newer.hasBlindWrite(hash, base) || k.older.hasBlindWrite(hash, base) {
			supersededRows = append(supersededRows, uint32(row))
		} else if k.newer.dependentWrites[hash] > base || k.older.dependentWrites[hash] > base {
			hasDependentWrite = true
		}
	}
	switch {
	case hasDependentWrite || len(supersededRows) > 0 && !request.CanOmitRows:
		return newConflictResponse()
	case len(supersededRows) > 0:
		return &seguepb.AppendResponse{
			Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_SUPERSEDED, SupersededRows: supersededRows,
		}
	}
	return nil
}

func newConflictResponse() *seguepb.AppendResponse {
	return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_CONFLICT}
}

func (k *keyTable) addKeys(request *seguepb.AppendIfRequest, number uint64, now time.Duration) {
	if len(k.newer.blindWrites)+len(k.newer.dependentWrites) >= windowKeyCount {
		k.rotateWindows(now)
	}
	writes := &k.newer.blindWrites
	if request.DependsOnRead {
		writes = &k.newer.dependentWrites
	}
	if *writes == nil {
		*writes = make(map[keyHash]uint64, len(request.KeyHashes)/keyHashBytes)
	}
	for hashes := request.KeyHashes; len(hashes) > 0; hashes = hashes[keyHashBytes:] {
		(*writes)[keyHash(hashes)] = number
	}
	k.newer.lastNumber = number
}

// keyTables has the key tables of one term. Its mutex serializes admissions and precedes term.mutex, so that
// the keys of a large request delay no reader of the log.
type keyTables struct {
	mutex        sync.Mutex
	byCollection map[uint64]*keyTable
	// removedStart is the highest admission number of the removed tables.
	removedStart uint64
}

func (k *keyTables) getTableLocked(collectionID uint64, now time.Duration) *keyTable {
	table := k.byCollection[collectionID]
	if table == nil {
		if k.byCollection == nil {
			k.byCollection = map[uint64]*keyTable{}
		}
		table = &keyTable{start: k.removedStart, newer: keyWindow{createdAt: now}}
		k.byCollection[collectionID] = table
	}
	return table
}

func (k *keyTables) hasReservation(collectionID uint64) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	table := k.byCollection[collectionID]
	return table != nil && table.reservation != nil
}

func (k *keyTables) addPlainAppendLocked(records []*seguepb.LogRecord, number uint64, now time.Duration) {
	for _, record := range records {
		table := k.getTableLocked(record.CollectionId, now)
		table.lastPlainAppend, table.newer.lastNumber = number, number
	}
}

// evictOldKeys rotates the windows that are due, and removes the tables that become empty.
func (k *keyTables) evictOldKeys(now time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for collectionID, table := range k.byCollection {
		if now-table.newer.createdAt < windowDuration {
			continue
		}
		table.rotateWindows(now)
		if table.older.lastNumber == 0 {
			k.removedStart = max(k.removedStart, table.start)
			delete(k.byCollection, collectionID)
		}
	}
}
