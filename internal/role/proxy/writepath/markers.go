package writepath

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// A marker is a second request ID of a write: its CallHash, and then the prefix of its own ID. A log also has the
// markers of refused attempts, so one counts only if that log has its write too.

func makeMarkerID(callHash uint64, writeID chunk.RequestID) (marker chunk.RequestID) {
	binary.LittleEndian.PutUint64(marker[:], callHash)
	copy(marker[wal.RequestIDPrefixBytes:], writeID[:])
	return marker
}

// hashPartialCall returns the prefix of the further marker of a keyed partial upsert. With a value for each field, such a
// call has the request ID and the marker of a whole upsert.
func hashPartialCall(callHash uint64) uint64 { return ^callHash }

// makeFilterMarkerID returns the further marker of a keyed delete by filter. Its prefix is that of one attempt, so the
// marker of a refused attempt describes no other write.
func makeFilterMarkerID(writeID chunk.RequestID, filterHash uint64) (marker chunk.RequestID) {
	binary.LittleEndian.PutUint64(marker[:], xxhash.Sum64(writeID[:]))
	binary.LittleEndian.PutUint64(marker[wal.RequestIDPrefixBytes:], filterHash)
	return marker
}

// checkFilterMarker returns ErrKeyReused if the write with contentHash in log has another FilterHash than the request. A
// proxy before 0.8.0 logs none, and does not distinguish the two filters.
func (o *writeOperation) checkFilterMarker(ctx context.Context, log uint32, contentHash uint64) error {
	if o.request.FilterHash == 0 || o.request.NeedsDeliveryNotice {
		return nil
	}
	write := o.makePrefixLookup(log, contentHash)
	if isLogged, err := o.logs.FindRequest(ctx, write); err != nil || !isLogged {
		return err
	}
	expectedID := makeFilterMarkerID(write.ID, o.request.FilterHash)
	marker := o.makePrefixLookup(log, binary.LittleEndian.Uint64(expectedID[:]))
	if isLogged, err := o.logs.FindRequest(ctx, marker); err != nil || !isLogged || marker.ID == expectedID {
		return err
	}
	return milvusapi.ErrKeyReused
}

func (o *writeOperation) hasKey() bool {
	return o.request.CallHash != 0 && !o.request.NeedsDeliveryNotice
}

// checkKeyReuse returns ErrKeyReused if a log of the collection has another write with the request's idempotency key.
func (o *writeOperation) checkKeyReuse(ctx context.Context) error {
	if !o.hasKey() {
		return nil
	}
	logs := o.listPossibleMatches(ctx, listLogs(o.request.Collection), o.request.CallHash)
	return o.checkMarkers(ctx, logs, "")
}

// checkConflictingCall is checkKeyReuse after a conflict of part and its new token. The conflict can be with a concurrent
// call that has the same key.
func (o *writeOperation) checkConflictingCall(ctx context.Context, part *logPart) error {
	if !o.hasKey() {
		return nil
	}
	return o.checkMarker(ctx, part.request.Log, "")
}

// checkPartialCall fails for a whole upsert whose request ID a partial one may have logged. The marker can also be that of
// a refused attempt, so this call's own first attempt may be the logged one.
func (o *writeOperation) checkPartialCall(ctx context.Context, log uint32) error {
	if !o.hasKey() || o.request.Operation != record.Upsert || o.request.MergeRows != nil {
		return nil
	}
	for _, id := range []chunk.RequestID{makeMarkerID(hashPartialCall(o.request.CallHash), o.template.ID), o.template.ID} {
		lookup := &wal.Request{Log: log, ID: id, CollectionID: o.template.CollectionID}
		if isLogged, err := o.logs.FindRequest(ctx, lookup); err != nil || !isLogged {
			return err
		}
	}
	return milvusapi.NewError(milvusapi.ErrOutcomeUnknown, "this call wrote nothing, because a partial upsert had its "+
		"idempotency key and rows; use a new key for each call")
}

// FindCall implements milvusapi.ResendBackend.
func (w *Writer) FindCall(ctx context.Context, request *milvusapi.WriteRequest, formerName string) (bool, error) {
	operation := newWriteOperation(w, request)
	logs := listLogs(request.Collection)
	if formerName == "" {
		logs = operation.listPossibleMatches(ctx, logs, request.CallHash)
	}
	err := operation.checkMarkers(ctx, logs, formerName)
	if errors.Is(err, milvusapi.ErrKeyReused) {
		return true, nil
	}
	return false, operation.classifyError(err)
}

// checkMarkers returns ErrKeyReused if one of logs has a write with the request's CallHash, other than the request.
func (o *writeOperation) checkMarkers(ctx context.Context, logs []uint32, formerName string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, log := range logs {
		group.Go(func() error { return o.checkMarker(ctx, log, formerName) })
	}
	return group.Wait()
}

// checkMarker examines the latest marker of the CallHash in log, and then the oldest. An attempt that conflicts with a
// write of its key adds its marker after that write's.
func (o *writeOperation) checkMarker(ctx context.Context, log uint32, formerName string) error {
	latest, oldest := o.makePrefixLookup(log, o.request.CallHash), o.makePrefixLookup(log, o.request.CallHash)
	latest.CollectionName = formerName
	if isFound, err := o.logs.FindRequest(ctx, latest); err != nil || !isFound {
		return err
	}
	if err := o.checkMarkedWrite(ctx, log, latest.ID); err != nil {
		return err
	}
	if isFound, err := o.logs.FindOldestRequest(ctx, oldest); err != nil || !isFound || oldest.ID == latest.ID {
		return err
	}
	return o.checkMarkedWrite(ctx, log, oldest.ID)
}

// checkMarkedWrite returns ErrKeyReused if log has the write of markerID, and that is not the request.
func (o *writeOperation) checkMarkedWrite(ctx context.Context, log uint32, markerID chunk.RequestID) error {
	if markerID == o.template.MarkerID {
		return o.checkPartialCall(ctx, log)
	}
	prefix := binary.LittleEndian.Uint64(markerID[wal.RequestIDPrefixBytes:])
	if slices.Contains(o.request.ExcludedContentHashes, prefix) {
		return nil
	}
	isLogged, err := o.hasEqualWrite(ctx, log, prefix)
	if isLogged {
		return milvusapi.ErrKeyReused
	}
	return err
}
