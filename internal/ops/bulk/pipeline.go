package bulk

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
)

// runOrdered runs the tasks that nextTask returns, about parallelism at a time, until errNoMoreTasks.
// It passes their results to consume in order, and returns the first error in that order.
func runOrdered[Result any](ctx context.Context, parallelism int,
	nextTask func(context.Context) (func() (Result, error), error), consume func(Result) error,
) error {
	type outcome struct {
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	defer func() {
		cancel()
		_ = group.Wait()
	}()
	outcomes := make(chan chan outcome, parallelism-1)
	group.Go(func() error {
		for {
			pending := make(chan outcome, 1)
			select {
			case outcomes <- pending:
			case <-ctx.Done():
				return nil
			}
			task, err := nextTask(ctx)
			if err != nil {
				pending <- outcome{err: err}
				return nil
			}
			group.Go(func() error {
				result, err := task()
				pending <- outcome{result, err}
				return nil
			})
		}
	})
	for {
		select {
		case pending := <-outcomes:
			next := <-pending
			if errors.Is(next.err, errNoMoreTasks) {
				return nil
			}
			if next.err == nil {
				next.err = consume(next.result)
			}
			if next.err != nil {
				return next.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// errNoMoreTasks is not io.EOF, which a truncated file may also produce.
var errNoMoreTasks = errors.New("no more tasks")
