package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

// recorder collects a history. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	// output receives a line for each event.
	output io.Writer
	// hasLoadEnded makes each later operation Uncounted.
	hasLoadEnded atomic.Bool

	mutex      sync.Mutex
	operations []*history.Operation
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) addOperation(operation *history.Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	operation.Uncounted = operation.Uncounted || r.hasLoadEnded.Load()
	r.operations = append(r.operations, operation)
	if !operation.IsRead() && !operation.IsWrite() {
		clock := r.startTime.Add(operation.Call).Format("15:04:05.000")
		fmt.Fprintf(r.output, "%s %8.3f s  %s\n", clock, operation.Call.Seconds(), operation.Detail)
	}
}

func (r *recorder) getOperations() []*history.Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}

func (r *recorder) addEvent(format string, arguments ...any) {
	now := r.getTime()
	r.addOperation(
		&history.Operation{Kind: history.KindEvent, Call: now, Return: now, Detail: fmt.Sprintf(format, arguments...)},
	)
}

func (r *recorder) addViolation(rule history.Rule, format string, arguments ...any) {
	now, violation := r.getTime(), history.Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)}
	r.addOperation(&history.Operation{Kind: history.KindViolation, Call: now, Return: now, Detail: violation.String()})
}

// recordRequest times send, which performs the operation, and adds the operation to the history.
func (r *recorder) recordRequest(operation *history.Operation, send func() error) error {
	operation.Call = r.getTime()
	err := send()
	operation.Return, operation.Outcome = r.getTime(), getOutcome(operation, err)
	operation.Detail = strings.TrimSpace(operation.Detail)
	if err != nil {
		operation.Detail += ": " + err.Error()
	}
	if errors.Is(err, errWrongContent) {
		r.addViolation(history.RuleRowContent, "%s: %s", operation.Collection, operation)
	}
	r.addOperation(operation)
	return err
}

// retryUntilSuccess returns the last error of attempt if it has not succeeded within timeout.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var lastError error
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if !syncutil.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("no success within %s: %w", timeout, lastError)
		}
	}
}
