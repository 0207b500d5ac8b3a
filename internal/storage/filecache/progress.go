package filecache

import (
	"context"
	"sync/atomic"
)

type progressKey struct{}

// WithProgress returns a context under which a Cache adds each byte that it downloads, verifies or makes resident to
// byteCount.
func WithProgress(ctx context.Context, byteCount *atomic.Uint64) context.Context {
	return context.WithValue(ctx, progressKey{}, byteCount)
}

func addProgress(ctx context.Context, byteCount int) {
	if counter, _ := ctx.Value(progressKey{}).(*atomic.Uint64); counter != nil {
		counter.Add(uint64(byteCount))
	}
}
