package preempt

import (
	"context"
	"sync/atomic"
)

// Pool bounds the goroutines that all calls of RunRanges under its contexts add to their callers, also those of nested
// calls. It is safe for concurrent use.
type Pool struct {
	getLimit func() int
	// helperCount is the number of added goroutines, less that of the callers that wait for theirs.
	helperCount atomic.Int64
}

// NewPool returns a pool in which one caller works with getLimit goroutines, itself included. A change of that limit
// takes effect between two ranges.
func NewPool(getLimit func() int) *Pool { return &Pool{getLimit: getLimit} }

// GetLimit returns the current result of the argument of NewPool.
func (p *Pool) GetLimit() int { return p.getLimit() }

// CountHelpers returns the number of goroutines that run in addition to the callers.
func (p *Pool) CountHelpers() int { return int(max(p.helperCount.Load(), 0)) }

func (p *Pool) tryAddHelper() bool {
	count := p.helperCount.Load()
	return count < int64(p.getLimit()-1) && p.helperCount.CompareAndSwap(count, count+1)
}

// tryRemoveExcessHelper reports whether the calling helper must end, and has then uncounted it.
func (p *Pool) tryRemoveExcessHelper() bool {
	count := p.helperCount.Load()
	return count >= int64(p.getLimit()) && p.helperCount.CompareAndSwap(count, count-1)
}

type poolKey struct{}

// WithPool returns a context for which RunRanges takes goroutines from pool, or none if that is nil. The Yielder of ctx
// must allow concurrent calls.
func WithPool(ctx context.Context, pool *Pool) context.Context {
	return context.WithValue(ctx, poolKey{}, pool)
}

// WithConcurrency is WithPool with a new pool of goroutineCount goroutines.
func WithConcurrency(ctx context.Context, goroutineCount int) context.Context {
	return WithPool(ctx, NewPool(func() int { return goroutineCount }))
}

// GetPool returns the pool of ctx, or nil.
func GetPool(ctx context.Context) *Pool {
	pool, _ := ctx.Value(poolKey{}).(*Pool)
	return pool
}
