package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// ChunkCopiesPrefix is the key prefix of the copies of all logs' chunks.
const ChunkCopiesPrefix = "trim/chunk-copies/"

// ListedChunk is a chunk in a listing of the bucket.
type ListedChunk struct {
	Sequence  uint64
	SizeBytes int64
}

// ListChunks returns a log's first limit chunks at or above from, or all of them if limit is 0. It skips the objects
// whose key is not that of a chunk.
func (c *Catalog) ListChunks(ctx context.Context, log uint32, from uint64, limit int) ([]ListedChunk, error) {
	return c.listSequences(ctx, FormatLogPrefix(log), from, limit)
}

// ListChunkCopies is ListChunks for the copies of chunks.
func (c *Catalog) ListChunkCopies(ctx context.Context, log uint32, from uint64, limit int) ([]ListedChunk, error) {
	return c.listSequences(ctx, FormatChunkCopyPrefix(log), from, limit)
}

// HasChunkCopy reports whether a GET finds the copy of a chunk.
func (c *Catalog) HasChunkCopy(ctx context.Context, log uint32, sequence uint64) (bool, error) {
	_, err := objstore.ReadRange(ctx, c.store, FormatChunkCopyKey(log, sequence), 0, make([]byte, 1))
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// FormatChunkCopyPrefix returns the prefix of the copies of a log's chunks.
func FormatChunkCopyPrefix(log uint32) string { return fmt.Sprintf("%s%d/", ChunkCopiesPrefix, log) }

// FormatChunkCopyKey returns the key of a chunk's copy.
func FormatChunkCopyKey(log uint32, sequence uint64) string {
	return formatSequenceKey(FormatChunkCopyPrefix(log), sequence)
}

func formatSequenceKey(prefix string, sequence uint64) string {
	return fmt.Sprintf("%s%016d", prefix, sequence)
}

func (c *Catalog) listSequences(
	ctx context.Context, prefix string, from uint64, limit int,
) (chunks []ListedChunk, err error) {
	for startAfter := formatSequenceKey(prefix, from-1); ; {
		objects, err := objstore.List(ctx, c.store, prefix, startAfter, limit)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			startAfter = object.Key
			sequence, err := ParseChunkKey(object.Key)
			if err != nil || object.Key != formatSequenceKey(prefix, sequence) {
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
