package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// maxResendAge, plus the duration of a resend, is below the 5 minutes for which a log remembers a request.
	maxResendAge = 3 * time.Minute
	// finalResendCount is the number of resends after the restart of every process.
	finalResendCount = 16
)

// keyedWrite is an acknowledged upsert with an idempotency key, whose rows were deleted afterwards.
type keyedWrite struct {
	key  string
	rows []history.Row
	// expiryTime is the time of the last permitted resend.
	expiryTime time.Time
}

// keyedWrites is safe for concurrent use.
type keyedWrites struct {
	mutex  sync.Mutex
	writes []keyedWrite
}

func (k *keyedWrites) addWrite(write keyedWrite) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.writes = append(k.writes, write)
}

func (k *keyedWrites) drawWrite(random *rand.Rand) (write keyedWrite, exists bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.writes = slices.DeleteFunc(k.writes, func(write keyedWrite) bool { return time.Now().After(write.expiryTime) })
	if len(k.writes) == 0 {
		return write, false
	}
	return drawElement(random, k.writes...), true
}

// writeAndResendKeyed upserts rows with an idempotency key and deletes them. It then resends the upsert of any
// recent run, since which the log may have been trimmed and taken over.
func (w *workload) writeAndResendKeyed(ctx context.Context, random *rand.Rand, rows []history.Row) error {
	t := w.scripted.table
	upsert := w.newUncountedWrite(history.KindPut, t, rows, "with a late keyed resend")
	write := keyedWrite{key: w.allocateName("key"), rows: upsert.Rows, expiryTime: time.Now().Add(maxResendAge)}
	if err := w.sendPut(withIdempotencyKey(ctx, write.key), w.client, t, upsert, true); err != nil {
		return err
	}
	deletion := w.newUncountedWrite(history.KindDelete, t, rows, "before a keyed resend")
	if err := w.sendDelete(ctx, w.client, t, deletion, t.formatKeyFilter(rows)); err != nil {
		return err
	}
	w.keyedWrites.addWrite(write)
	return w.resendKeyedWrite(ctx, random)
}

// resendKeyedWrite repeats a recent keyed upsert and reads its slots. The resend must have no effect, so the
// history omits it.
func (w *workload) resendKeyedWrite(ctx context.Context, random *rand.Rand) error {
	write, exists := w.keyedWrites.drawWrite(random)
	if !exists {
		return nil
	}
	t, resend := w.scripted.table, &history.Operation{Kind: history.KindPut, Rows: write.rows}
	if err := w.client.putRows(withIdempotencyKey(ctx, write.key), t, resend, true); err != nil {
		return err
	}
	return w.scanUncounted(ctx, w.client, t, t.name, write.rows)
}

func (w *workload) resendKeyedWrites(ctx context.Context) error {
	random := rand.New(rand.NewPCG(w.config.Seed, 49))
	resendWrite := func(ctx context.Context) error { return w.resendKeyedWrite(ctx, random) }
	for range finalResendCount {
		if err := retryUntilSuccess(ctx, recoveryTimeout, resendWrite); err != nil {
			return fmt.Errorf("resend a keyed write: %w", err)
		}
	}
	return nil
}
