package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// IdleTimeout is the objstore.S3Config.IdleTimeout for both sides of a transfer, whose files share one link.
	IdleTimeout = time.Minute
	// retryTimeout bounds the repetitions of one request, from its first failure.
	retryTimeout        = 5 * time.Minute
	retryNoticeInterval = 5 * time.Second
)

// boundedStore reports a request that keeps failing, and ends its retries with objstore.ErrRejected. The outcome of
// that request stays unknown.
type boundedStore struct {
	store        objstore.Store
	reportNotice func(format string, arguments ...any)

	mutex          sync.Mutex
	firstFailures  map[objstore.Request]time.Time
	lastNoticeTime time.Time
}

func (l *Location) limitRetries(store objstore.Store) objstore.Store {
	return &boundedStore{store: store, reportNotice: l.reportNotice, firstFailures: map[objstore.Request]time.Time{}}
}

func (s *boundedStore) recordAttempt(method, key string, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := objstore.Request{Method: method, Key: key}
	firstFailure, hasFailed := s.firstFailures[request]
	switch {
	case err == nil || errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrPreconditionFailed):
		delete(s.firstFailures, request)
	case !hasFailed:
		s.firstFailures[request] = time.Now()
	case time.Since(firstFailure) > retryTimeout:
		delete(s.firstFailures, request)
		return fmt.Errorf("%w for %v: %w", objstore.ErrRejected, retryTimeout, err)
	case min(time.Since(firstFailure), time.Since(s.lastNoticeTime)) > retryNoticeInterval:
		s.lastNoticeTime = time.Now()
		s.reportNotice("retrying: %v", err)
	}
	return err
}

func (s *boundedStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := s.store.Get(ctx, key)
	return data, etag, s.recordAttempt("GET", key, err)
}

func (s *boundedStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	byteCount, err := s.store.GetRange(ctx, key, offset, buffer)
	return byteCount, s.recordAttempt("GET", key, err)
}

func (s *boundedStore) Put(ctx context.Context, key string, data []byte, options objstore.PutOptions) (string, error) {
	etag, err := s.store.Put(ctx, key, data, options)
	return etag, s.recordAttempt("PUT", key, err)
}

func (s *boundedStore) Delete(ctx context.Context, key string) error {
	return s.recordAttempt("DELETE", key, s.store.Delete(ctx, key))
}

func (s *boundedStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]objstore.ObjectInfo, error) {
	objects, err := s.store.List(ctx, prefix, startAfter, limit)
	return objects, s.recordAttempt("LIST", prefix, err)
}
