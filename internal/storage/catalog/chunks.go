package catalog

import (
	"context"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// ListedChunk is a chunk in a listing of the bucket.
type ListedChunk struct {
	Sequence  uint64
	SizeBytes int64
}

// ListChunks returns a log's first limit chunks at or above from, or all of them if limit is 0. It skips the objects
// whose key is not that of a chunk.
func (c *Catalog) ListChunks(
	ctx context.Context,
	log uint32,
	from uint64,
	limit int,
) (chunks []ListedChunk, err error) {
	for startAfter := FormatChunkKey(log, from-1); ; {
		objects, err := objstore.List(ctx, c.store, FormatLogPrefix(log), startAfter, limit)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			startAfter = object.Key
			sequence, err := ParseChunkKey(object.Key)
			if err != nil || object.Key != FormatChunkKey(log, sequence) {
				continue
			}
			if chunks = append(chunks, ListedChunk{sequence, object.SizeBytes}); len(chunks) == limit {
				return chunks, nil
			}
		}
		if limit == 0 || len(objects) < limit {
			return chunks, nil
		}
	}
}
