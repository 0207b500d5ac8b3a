package verify

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/segue-db/segue/internal/dev/history"
)

const (
	recreationCount, requestsPerIncarnation = 3, 4
	recreatedSlotCount                      = 16
)

// recreateCollection creates, writes, reads and drops one name several times, through every proxy. Each
// incarnation is a collection of its own in the history, so it must have its own rows and no others.
// After a failed write or drop the name is abandoned, because that request may still reach a later one.
func (r *run) recreateCollection(ctx context.Context, random *rand.Rand) error {
	t := table{name: r.allocateName("recreated")}
	for incarnation := range recreationCount {
		if err := r.client.createCollection(ctx, t, 1+random.IntN(2)); err != nil {
			return err
		}
		label := fmt.Sprintf("%s#%d", t.name, incarnation)
		for range requestsPerIncarnation {
			put := r.newWrite(history.KindPut, label, []history.Row{{Slot: random.Int64N(recreatedSlotCount)}})
			err := r.sendPut(ctx, r.drawClient(random), t, put, false)
			if put.Outcome == history.Unknown {
				return err
			}
			if put.Outcome == history.Succeeded {
				scan := newScan(label, true, 0, recreatedSlotCount)
				_ = r.sendRead(ctx, r.drawClient(random), t, scan, formatRangeFilter(0, recreatedSlotCount), nil)
			}
		}
		if err := r.client.dropCollection(ctx, t.name); err != nil {
			return err
		}
	}
	return nil
}
