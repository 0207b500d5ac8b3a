package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A successor must take the log's next key, which a predecessor that keeps writing takes first. The successor therefore
// stores the nonce of that term as a stop request. A request only ends one term, as a crash does, so a lost, late or
// wrong one costs time and no write. See journal/log/stop-requests.md.

const stopRequestPollInterval = time.Second

var (
	errStopRequested         = fmt.Errorf("%w, which has stored a stop request", errFenced)
	errAssignmentUnconfirmed = errors.New("another owner writes to the log, and no leader confirms this assignment")
)

func formatStopRequestKey(log uint32) string { return fmt.Sprintf("trim/stop-requests/%d", log) }

func formatStopRequest(nonce uint64) string { return fmt.Sprintf("%016x", nonce) }

// handleLostSequence follows a round of a takeover in which another term has taken sequence. An error ends the term.
func (t *term) handleLostSequence(sequence uint64) error {
	switch {
	case t.config.IsAssignmentFresh():
		if err := t.bucket.requestStop(t.ctx, sequence); err != nil {
			t.logger.Debug("could not store a stop request", "sequence", sequence, "error", err)
		}
	case t.isRepeated:
		return errAssignmentUnconfirmed
	}
	return nil
}

// requestStop makes one attempt to store a stop request for the term that has written the chunk at sequence.
func (b bucketLog) requestStop(ctx context.Context, sequence uint64) error {
	ctx, cancel := context.WithTimeout(ctx, slowReadTimeout)
	defer cancel()
	index, _, err := b.readIndex(ctx, sequence)
	if err != nil {
		return err
	}
	key, request := formatStopRequestKey(b.log), formatStopRequest(index.OwnerNonce)
	stored, etag, err := b.store.Get(ctx, key)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) || string(stored) == request {
		return err
	}
	_, err = b.store.Put(ctx, key, []byte(request), objstore.PutOptions{IfMatch: etag})
	return err
}

// pollStopRequest ends the term at a stop request with its nonce. An idle term delays no successor, and reads none.
func (t *term) pollStopRequest() {
	for polledEnd := t.getEnd(); syncutil.Sleep(t.ctx, stopRequestPollInterval); {
		end := t.getEnd()
		if end == polledEnd {
			continue
		}
		polledEnd = end
		stored, _, err := objstore.Read(t.ctx, t.bucket.store, formatStopRequestKey(t.bucket.log))
		if err == nil && string(stored) == formatStopRequest(t.nonce) {
			t.cancel(errStopRequested)
		}
	}
}
