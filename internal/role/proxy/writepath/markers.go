package writepath

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/format/chunk"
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

// checkKeyReuse returns ErrKeyReused if a log of the collection has another write with the request's idempotency key.
func (o *writeOperation) checkKeyReuse(ctx context.Context) error {
	if o.request.CallHash == 0 || o.request.NeedsDeliveryNotice {
		return nil
	}
	logs := o.listPossibleMatches(ctx, listLogs(o.request.Collection), o.request.CallHash)
	return o.checkMarkers(ctx, logs, "")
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

func (o *writeOperation) checkMarker(ctx context.Context, log uint32, formerName string) error {
	marker := o.makePrefixLookup(log, o.request.CallHash)
	marker.CollectionName = formerName
	if isFound, err := o.logs.FindRequest(ctx, marker); err != nil || !isFound || marker.ID == o.template.MarkerID {
		return err
	}
	prefix := binary.LittleEndian.Uint64(marker.ID[wal.RequestIDPrefixBytes:])
	if slices.Contains(o.request.ExcludedContentHashes, prefix) {
		return nil
	}
	isLogged, err := o.hasEqualWrite(ctx, log, prefix)
	if isLogged {
		return milvusapi.ErrKeyReused
	}
	return err
}
