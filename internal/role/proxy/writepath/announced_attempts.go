package writepath

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/wal"
)

// A connection revokes tokens once, so that no attempt of its predecessor is logged after the lookup of a resend. That
// misses a token which the predecessor takes after its GOAWAY. Such an attempt therefore first gives its logs a notice
// with its content hash, which a lookup takes for an equal write. See journal/bugs/bug-2803-overtaken-first-attempt.md.

// announceAttempt follows the tokens of parts, their PING, and the write's own lookups, which would find the notices.
func (o *writeOperation) announceAttempt(ctx context.Context, parts ...*logPart) error {
	if len(o.request.ExcludedContentHashes) == 0 || !o.request.NeedsDeliveryNotice || !o.hasSentGoAway(ctx) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.config.RetryTimeout)
	defer cancel()
	errs := make([]error, len(parts), len(parts)+1)
	for index, part := range parts {
		isFirst := part.announcedID == chunk.RequestID{}
		if isFirst {
			part.announcedID = wal.NewRequestID()
			copy(part.announcedID[:wal.RequestIDPrefixBytes], o.template.ID[:])
		}
		// A new owner can lack the notice.
		errs[index] = o.logs.SendNotice(ctx, o.makeAnnouncement(part))
		if isFirst && o.isResponsePending != nil {
			o.logs.AnnouncePendingResponse(o.makeAnnouncement(part), o.isResponsePending)
		}
	}
	// A resend begins after this PING, so its lookup follows the notices.
	if err := errors.Join(append(errs, o.confirmCaller(ctx))...); err != nil {
		// The cause is not wrapped, because it may match wal.ErrOutcomeUnknown.
		return fmt.Errorf("%w: announce the attempt of a closing connection: %s", wal.ErrNotLogged, err.Error())
	}
	return nil
}

func (o *writeOperation) makeAnnouncement(part *logPart) *wal.Request {
	return &wal.Request{Log: part.request.Log, ID: part.announcedID, CollectionID: o.template.CollectionID}
}
