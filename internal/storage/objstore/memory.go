package objstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Request describes a call of a Memory store.
type Request struct {
	// Method is GET, PUT, DELETE or LIST.
	Method string
	// Key is the prefix for LIST.
	Key string
}

// Interceptor runs around each request of a Memory store. It may delay, skip or defer apply, and
// may replace its error, which simulates a lost request, a late request or a lost response.
type Interceptor func(ctx context.Context, request Request, apply func() error) error

// Memory is a Store in memory. Like S3, it derives the ETag from the content.
type Memory struct {
	bucket      *memoryBucket
	mutex       sync.Mutex
	interceptor Interceptor
}

type memoryBucket struct {
	mutex   sync.Mutex
	objects map[string]memoryObject
}

type memoryObject struct {
	data []byte
	etag string
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{bucket: &memoryBucket{objects: map[string]memoryObject{}}}
}

// NewClient returns another client of the same objects, with its own interceptor.
func (m *Memory) NewClient() *Memory { return &Memory{bucket: m.bucket} }

// SetInterceptor replaces the interceptor; nil removes it.
func (m *Memory) SetInterceptor(interceptor Interceptor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interceptor = interceptor
}

func (m *Memory) run(
	ctx context.Context,
	request Request,
	operation func(objects map[string]memoryObject) error,
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	apply := func() error {
		m.bucket.mutex.Lock()
		defer m.bucket.mutex.Unlock()
		return operation(m.bucket.objects)
	}
	m.mutex.Lock()
	interceptor := m.interceptor
	m.mutex.Unlock()
	if interceptor == nil {
		return apply()
	}
	return interceptor(ctx, request, apply)
}

func (m *Memory) find(ctx context.Context, key string) (memoryObject, error) {
	var object memoryObject
	err := m.run(ctx, Request{"GET", key}, func(objects map[string]memoryObject) error {
		var exists bool
		if object, exists = objects[key]; !exists {
			return fmt.Errorf("GET %s: %w", key, ErrNotFound)
		}
		return nil
	})
	if err != nil {
		return memoryObject{}, err
	}
	return object, nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key string) ([]byte, string, error) {
	object, err := m.find(ctx, key)
	return slices.Clone(object.data), object.etag, err
}

// GetRange implements Store.
func (m *Memory) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	object, err := m.find(ctx, key)
	return copy(buffer, object.data[min(offset, int64(len(object.data))):]), err
}

// Put implements Store.
func (m *Memory) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if options.Pacer != nil {
		if err := options.Pacer(ctx, len(data)); err != nil {
			return "", err
		}
	}
	object := memoryObject{slices.Clone(data), fmt.Sprintf("%x", sha256.Sum256(data))}
	return object.etag, m.run(ctx, Request{"PUT", key}, func(objects map[string]memoryObject) error {
		if objects[key].etag != options.IfMatch {
			return fmt.Errorf("PUT %s: %w", key, ErrPreconditionFailed)
		}
		objects[key] = object
		return nil
	})
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, key string) error {
	return m.run(ctx, Request{"DELETE", key}, func(objects map[string]memoryObject) error {
		delete(objects, key)
		return nil
	})
}

// List implements Store.
func (m *Memory) List(ctx context.Context, prefix, startAfter string, limit int) ([]ObjectInfo, error) {
	var listed []ObjectInfo
	err := m.run(ctx, Request{"LIST", prefix}, func(objects map[string]memoryObject) error {
		for key, object := range objects {
			if strings.HasPrefix(key, prefix) && key > startAfter {
				listed = append(listed, ObjectInfo{Key: key, SizeBytes: int64(len(object.data))})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(listed, func(left, right ObjectInfo) int { return strings.Compare(left.Key, right.Key) })
	if limit > 0 {
		listed = listed[:min(limit, len(listed))]
	}
	return listed, nil
}
