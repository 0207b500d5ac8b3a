package writepath

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// idBlockSize IDs are reserved with one swap in the bucket. A restart skips the unused ones.
const idBlockSize = 1 << 20

// idBlock is the reserved IDs [next, end).
type idBlock struct{ next, end int64 }

// IDAllocator hands out automatic primary keys.
type IDAllocator struct {
	catalog *catalog.Catalog
	timeout time.Duration
	// block has capacity 1, and acts as a lock whose wait can be cancelled.
	block chan idBlock
}

// NewIDAllocator returns an allocator whose calls wait for the bucket for at most timeout.
func NewIDAllocator(catalog *catalog.Catalog, timeout time.Duration) *IDAllocator {
	allocator := &IDAllocator{catalog: catalog, timeout: timeout, block: make(chan idBlock, 1)}
	allocator.block <- idBlock{}
	return allocator
}

// AllocateIDs implements milvusapi.DataBackend.
func (a *IDAllocator) AllocateIDs(ctx context.Context, count int) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	var block idBlock
	select {
	case block = <-a.block:
		defer func() { a.block <- block }()
	case <-ctx.Done():
		return 0, milvusapi.NewError(milvusapi.ErrUnavailable, "reserve automatic IDs: %v", ctx.Err())
	}
	if block.end-block.next < int64(count) {
		size := int64(max(count, idBlockSize))
		first, err := a.catalog.AllocateIDs(ctx, size)
		if err != nil {
			return 0, milvusapi.NewError(milvusapi.ErrUnavailable, "reserve automatic IDs: %v", err)
		}
		block = idBlock{first, first + size}
	}
	block.next += int64(count)
	return block.next - int64(count), nil
}
