package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// racingWriteCount PUTs compete for each condition. Every start of a node repeats the race.
const racingWriteCount = 6

// creationRaceCount races make CheckCreations find a fault that one race often misses.
const creationRaceCount = 4

var (
	// ErrUnsafeStore reports a store that lacks a property on which the data depends.
	ErrUnsafeStore = errors.New("the object store is unsafe")
	// ErrConditionIgnored reports a store that applies a PUT whose condition does not hold.
	ErrConditionIgnored = fmt.Errorf("%w: it does not enforce conditional writes", ErrUnsafeStore)
	// ErrStaleRead reports a GET or a listing that does not reflect an acknowledged PUT or DELETE.
	ErrStaleRead = fmt.Errorf("%w: it is not strongly consistent", ErrUnsafeStore)
	// ErrDigestIgnored reports a store that accepts a damaged upload.
	ErrDigestIgnored = fmt.Errorf("%w: it does not verify the checksums of uploads", ErrUnsafeStore)
)

// Check returns ErrUnsafeStore unless the store passes CheckConsistency and CheckCreations, and refuses a damaged upload.
func (s *S3) Check(ctx context.Context) error {
	var verifiesCRC32C bool
	var digestError, creationError error
	var running sync.WaitGroup
	running.Go(func() { verifiesCRC32C, digestError = s.checkDigests(ctx) })
	running.Go(func() { creationError = CheckCreations(ctx, s) })
	err := CheckConsistency(ctx, s)
	running.Wait()
	// CheckConsistency shows whether the store is available.
	if errors.Is(creationError, ErrUnsafeStore) {
		return creationError
	}
	if err := cmp.Or(err, digestError); err != nil {
		return err
	}
	s.verifiesCRC32C.Store(verifiesCRC32C)
	return nil
}

// CheckConsistency returns ErrUnsafeStore unless the store enforces If-None-Match and If-Match atomically, and
// its reads and listings reflect each PUT and DELETE at once. After any other error, the caller may repeat it.
func CheckConsistency(ctx context.Context, store Store) error {
	return RunProbe(ctx, store, func(ctx context.Context, key string) error {
		putIf := func(etag string) writeFunc {
			return func(data []byte) (string, error) { return store.Put(ctx, key, data, PutOptions{IfMatch: etag}) }
		}
		first, err := raceWrites(ctx, store, key, "If-None-Match: *", putIf(""))
		if err != nil {
			return err
		}
		second, err := raceWrites(ctx, store, key, "the same If-Match", putIf(first.etag))
		if err != nil {
			return err
		}
		if err := checkListing(ctx, store, key, 1, "PUT"); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(
			func() error { return expectPreconditionFailure(ctx, "If-None-Match: * on an existing key", putIf("")) },
		)
		group.Go(func() error {
			return expectPreconditionFailure(ctx, "an outdated If-Match", putIf(first.etag))
		})
		group.Go(func() error { return checkContent(ctx, store, key, second.data) })
		if err := group.Wait(); err != nil {
			return err
		}
		if err := Delete(ctx, store, key); err != nil {
			return err
		}
		return checkListing(ctx, store, key, 0, "DELETE")
	})
}

// CheckCreations returns ErrConditionIgnored if several concurrent PUTs create one key.
func CheckCreations(ctx context.Context, store Store) error {
	return runConcurrentProbes(ctx, store, creationRaceCount, func(ctx context.Context, key string) error {
		create := func(data []byte) (string, error) { return store.Put(ctx, key, data, PutOptions{}) }
		_, err := raceWrites(ctx, store, key, "If-None-Match: *", create)
		return err
	})
}

// runConcurrentProbes prefers ErrUnsafeStore to any other error.
func runConcurrentProbes(ctx context.Context, store Store, count int, probe func(context.Context, string) error) error {
	errs := make([]error, count)
	var probes sync.WaitGroup
	for index := range errs {
		probes.Go(func() { errs[index] = RunProbe(ctx, store, probe) })
	}
	probes.Wait()
	if index := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, ErrUnsafeStore) }); index >= 0 {
		return errs[index]
	}
	return cmp.Or(errs...)
}

// writeFunc makes one attempt at a conditional write of data.
type writeFunc func(data []byte) (etag string, err error)

type writeResult struct {
	data []byte
	etag string
	err  error
}

// raceWrites runs concurrent writes of which the condition admits one, and returns that one.
func raceWrites(
	ctx context.Context, store Store, key, condition string, write writeFunc,
) (winner writeResult, err error) {
	results := make([]writeResult, racingWriteCount)
	var writers sync.WaitGroup
	for index := range results {
		writers.Go(func() {
			data := []byte(rand.Text())
			etag, err := write(data)
			results[index] = writeResult{data, etag, err}
		})
	}
	writers.Wait()
	successCount := 0
	for _, result := range results {
		if result.err == nil {
			winner = result
			successCount++
		} else if err == nil || errors.Is(err, ErrPreconditionFailed) {
			// Another error takes precedence, because that write may be the winner.
			err = result.err
		}
	}
	switch successCount {
	case 0:
		if errors.Is(err, ErrPreconditionFailed) {
			// A gateway that repeats an applied PUT returns the repetition's rejection.
			winner.data, winner.etag, winner.err = Read(ctx, store, key)
			isStored := func(result writeResult) bool { return bytes.Equal(result.data, winner.data) }
			if winner.err == nil && slices.ContainsFunc(results, isStored) {
				return winner, nil
			}
		}
		return winner, fmt.Errorf("none of %d PUTs with %s succeeded: %w", racingWriteCount, condition, err)
	case 1:
		return winner, nil
	}
	return winner, fmt.Errorf("%w: it accepted %d of %d concurrent PUTs with %s, expected 1",
		ErrConditionIgnored, successCount, racingWriteCount, condition)
}

func expectPreconditionFailure(ctx context.Context, condition string, write writeFunc) error {
	err := Retry(ctx, func(context.Context) error {
		_, err := write([]byte("rejected"))
		return err
	})
	switch {
	case err == nil:
		return fmt.Errorf("%w: it accepted a PUT with %s", ErrConditionIgnored, condition)
	case errors.Is(err, ErrPreconditionFailed):
		return nil
	}
	return err
}

func checkContent(ctx context.Context, store Store, key string, expected []byte) error {
	stored, _, err := Read(ctx, store, key)
	if errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(stored, expected) {
		return fmt.Errorf("%w: a GET of %s does not return the last acknowledged PUT", ErrStaleRead, key)
	}
	return err
}

func checkListing(ctx context.Context, store Store, key string, expectedCount int, lastMethod string) error {
	objects, err := List(ctx, store, key, "", 0)
	if err == nil && len(objects) != expectedCount {
		return fmt.Errorf("%w: a listing of %s after its %s has %d objects, expected %d",
			ErrStaleRead, key, lastMethod, len(objects), expectedCount)
	}
	return err
}
