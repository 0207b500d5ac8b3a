package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// The options of a token request are gRPC metadata, because d58eb88 sends and expects them there.
const (
	// revocationHeader has the ID of the collection whose earlier tokens SyncAppendStatus revokes.
	revocationHeader = "segue-revoke-tokens"
	// tokenAgeHeader makes GetAppendStatus return the token of that many nanoseconds ago.
	tokenAgeHeader = "segue-token-age"
)

const (
	// tokenSampleInterval is the resolution of tokenHistory.
	tokenSampleInterval = 10 * time.Millisecond
	// agedTokenTimeout bounds how much later than requested an aged token can be.
	agedTokenTimeout = 250 * time.Millisecond
)

func addNumericHeader(ctx context.Context, name string, value uint64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, name, strconv.FormatUint(value, 10))
}

func findNumericHeader(ctx context.Context, name string) (value uint64, exists bool) {
	value, err := strconv.ParseUint(strings.Join(metadata.ValueFromIncomingContext(ctx, name), ","), 10, 64)
	return value, err == nil
}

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
func (t *term) revokeTokens(ctx context.Context, collectionID uint64) error {
	t.keys.mutex.Lock()
	table := t.keys.getTableLocked(collectionID, t.config.Clock())
	number := t.takeAdmissionNumber()
	table.reservations.lastRevocation, table.newer.lastNumber = number, number
	table.addRevocation(ctx, number)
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
