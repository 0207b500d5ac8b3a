package wal

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxWindowRequests bounds the concurrent bucket requests of all range reads of a Client.
	maxWindowRequests = 512
	// maxObjectRequests bounds those for one object, so that the readers of a stalled chunk leave slots to the others.
	maxObjectRequests = maxWindowRequests / 4
)

// windowLimiter bounds the bucket requests and the memory of range reads. A read that waits holds no request slot.
type windowLimiter struct {
	requests      *semaphore.Weighted
	sectionMemory recordMemory

	mutex sync.Mutex
	// objects has an entry while a request for its key runs or waits.
	objects map[string]*objectRequests
}

type objectRequests struct {
	slots          *semaphore.Weighted
	referenceCount int
}

func newWindowLimiter() *windowLimiter {
	return &windowLimiter{
		requests: semaphore.NewWeighted(maxWindowRequests), sectionMemory: newRecordMemory(),
		objects: map[string]*objectRequests{},
	}
}

// runRequests is runParallel for one request per element of keys. It takes each slot before it starts the goroutine.
func (w *windowLimiter) runRequests(
	ctx context.Context, keys []string, request func(ctx context.Context, index int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	running := make(chan struct{}, readConcurrency)
	for index, key := range keys {
		running <- struct{}{}
		release, err := w.acquireSlot(ctx, key)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer func() { <-running }()
			defer release()
			return request(ctx, index)
		})
	}
	return group.Wait()
}

func (w *windowLimiter) acquireSlot(ctx context.Context, key string) (release func(), err error) {
	object := w.addReferences(key, 1)
	if err = object.slots.Acquire(ctx, 1); err == nil {
		if err = w.requests.Acquire(ctx, 1); err == nil {
			return func() {
				w.requests.Release(1)
				object.slots.Release(1)
				w.addReferences(key, -1)
			}, nil
		}
		object.slots.Release(1)
	}
	w.addReferences(key, -1)
	return nil, err
}

func (w *windowLimiter) addReferences(key string, count int) *objectRequests {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	object := w.objects[key]
	if object == nil {
		object = &objectRequests{slots: semaphore.NewWeighted(maxObjectRequests)}
		w.objects[key] = object
	}
	if object.referenceCount += count; object.referenceCount == 0 {
		delete(w.objects, key)
	}
	return object
}
