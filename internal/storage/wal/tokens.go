package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// tokenSampleInterval is the resolution of tokenHistory.
	tokenSampleInterval = 10 * time.Millisecond
	// agedTokenTimeout bounds how much later than requested an aged token can be.
	agedTokenTimeout = 250 * time.Millisecond
)

type statusMethod = func(
	seguepb.LogClient, context.Context, *seguepb.LogRequest, ...grpc.CallOption,
) (*seguepb.AppendStatus, error)

// fetchToken repeats method until it answers within attemptTimeout.
func (l *logClient) fetchToken(
	ctx context.Context, method statusMethod, attemptTimeout time.Duration,
) (*seguepb.AppendToken, error) {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	request := &seguepb.LogRequest{Log: l.bucket.log}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		route := l.route.Load()
		response, err := callOwner(ctx, l, route, attemptTimeout, method, request)
		if err == nil {
			l.versions.observeStatus(response)
			return response.GetToken(), nil
		}
		if !syncutil.SleepOrWake(ctx, delay, route.replaced) {
			return nil, fmt.Errorf("%w: %w", ErrNoOwner, errors.Join(ctx.Err(), err))
		}
	}
}

// revokeTokens returns nil when each attempt with an earlier token is admitted or never will be, whatever its keys.
// That excludes those that depend on a read. It waits for the requests that have reserved their keys, and leaves
// their tokens valid, so that frequent revocations starve no write.
func (t *term) revokeTokens(ctx context.Context, collectionID uint64, filters ...string) error {
	t.keys.mutex.Lock()
	table := t.keys.getTableLocked(collectionID, t.config.Clock())
	number := t.takeAdmissionNumber()
	table.reservations.lastRevocation, table.newer.lastNumber = number, number
	table.addRevocation(number, filters)
	reservations := slices.Collect(maps.Values(table.reservations.byRequest))
	t.keys.mutex.Unlock()
	for _, reservation := range reservations {
		select {
		case <-reservation.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// tokenSample is the admitted count just before an admission at the clock value takenAt.
type tokenSample struct {
	takenAt       time.Duration
	admittedCount uint64
}

// tokenHistory has a sample less than tokenSampleInterval before each admission since the clock value start.
type tokenHistory struct {
	start   time.Duration
	samples []tokenSample
}

// takeAdmissionNumber returns a number that every later token counts, and no earlier one.
func (t *term) takeAdmissionNumber() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.takeAdmissionNumberLocked()
}

func (t *term) takeAdmissionNumberLocked() uint64 {
	history, now := &t.tokenHistory, t.config.Clock()
	if count := len(history.samples); count == 0 || now-history.samples[count-1].takenAt >= tokenSampleInterval {
		history.samples = append(history.samples, tokenSample{now, t.admittedCount})
	}
	// The key tables reach no further back.
	for now-history.samples[0].takenAt > 2*windowDuration {
		history.start = history.samples[0].takenAt + tokenSampleInterval
		history.samples = history.samples[1:]
	}
	t.admittedCount++
	return t.admittedCount
}

// findAgedToken returns a token that is at least age old. If the history has none, that token always conflicts.
func (t *term) findAgedToken(age time.Duration) *seguepb.AppendToken {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history, target := &t.tokenHistory, t.config.Clock()-age
	if target < history.start {
		return &seguepb.AppendToken{}
	}
	token := &seguepb.AppendToken{Term: t.nonce, AdmittedCount: t.admittedCount}
	index, _ := slices.BinarySearchFunc(history.samples, target, func(sample tokenSample, target time.Duration) int {
		return cmp.Compare(sample.takenAt+tokenSampleInterval, target)
	})
	if index < len(history.samples) {
		token.AdmittedCount = history.samples[index].admittedCount
	}
	return token
}
