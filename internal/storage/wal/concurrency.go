package wal

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// batcher shares executions of a function between callers. Each caller gets the result of an
// execution that started after its call, and at most one execution runs at a time.
type batcher[T any] struct {
	execute func() (T, error)

	mutex   sync.Mutex
	running bool
	next    *execution[T]
}

type execution[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func (b *batcher[T]) getResult(ctx context.Context) (value T, err error) {
	b.mutex.Lock()
	if b.next == nil {
		b.next = &execution[T]{done: make(chan struct{})}
	}
	joined := b.next
	if !b.running {
		b.running = true
		go b.runExecutions()
	}
	b.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.value, joined.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (b *batcher[T]) runExecutions() {
	for {
		b.mutex.Lock()
		current := b.next
		b.next, b.running = nil, current != nil
		b.mutex.Unlock()
		if current == nil {
			return
		}
		current.value, current.err = b.execute()
		close(current.done)
	}
}

// runHedged returns the first successful result of primary and secondary. It starts secondary after
// delay, or when primary fails, and cancels the slower one.
func runHedged[T any](
	ctx context.Context,
	delay time.Duration,
	primary, secondary func(context.Context) (T, error),
) (value T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 2)
	run := func(function func(context.Context) (T, error)) {
		value, err := function(ctx)
		results <- result{value, err}
	}
	go run(primary)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for failureCount := 0; failureCount < 2; {
		select {
		case <-timer.C:
		case result := <-results:
			if result.err == nil {
				return result.value, nil
			}
			err = errors.Join(err, result.err)
			failureCount++
		}
		if secondary != nil {
			go run(secondary)
			secondary = nil
		}
	}
	return value, err
}

// runParallel calls function for each index below count, and returns the first error.
func runParallel(ctx context.Context, count int, function func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for i := range count {
		group.Go(func() error { return function(ctx, i) })
	}
	return group.Wait()
}

// runAll calls the functions in parallel, and returns the first error.
func runAll(ctx context.Context, functions ...func(context.Context) error) error {
	return runParallel(ctx, len(functions), func(ctx context.Context, i int) error { return functions[i](ctx) })
}
