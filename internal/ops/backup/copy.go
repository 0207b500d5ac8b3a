package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	fileConcurrency = 16
	// maxBufferedBytes bounds the files in memory. A larger file is copied alone.
	maxBufferedBytes = 1 << 30
	rangeBytes       = 4 << 20
)

var errFileDamaged = errors.New("is missing or corrupt")

// Options adjusts a transfer of files.
type Options struct {
	// BytesPerSecond, if positive, limits the reads.
	BytesPerSecond uint64
	// OnProgress, if set, is called after each file, by one goroutine at a time.
	OnProgress func(doneBytes, totalBytes uint64)
}

// Result describes a finished transfer.
type Result struct {
	Summary
	// CopiedFileCount and CopiedBytes omit the files that the destination had.
	CopiedFileCount int    `json:"copied_file_count"`
	CopiedBytes     uint64 `json:"copied_bytes"`
	// OmittedCollections were dropped during a creation, and are not in its backup.
	OmittedCollections []string `json:"omitted_collections,omitempty"`
}

func newResult(name string, image *descriptor, copied []file) Result {
	return Result{
		Summary: image.summarize(name, StateComplete), CopiedFileCount: len(copied), CopiedBytes: sumSizes(copied),
	}
}

// transferFiles reads and verifies each file at formatKey(file) of source, and passes the outcome to consume.
// The error of a missing or corrupt file is errFileDamaged.
func transferFiles(
	ctx context.Context, source objstore.Store, formatKey func(file) string, files []file, options Options,
	consume func(ctx context.Context, file file, data []byte, readError error) error,
) error {
	limiter := rate.NewLimiter(rate.Inf, rangeBytes)
	if options.BytesPerSecond > 0 {
		limiter.SetLimit(rate.Limit(options.BytesPerSecond))
	}
	memory := semaphore.NewWeighted(maxBufferedBytes)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	var progressMutex sync.Mutex
	doneBytes, totalBytes := uint64(0), sumSizes(files)
	for _, file := range files {
		group.Go(func() error {
			weight := int64(min(file.SizeBytes, maxBufferedBytes))
			if err := memory.Acquire(ctx, weight); err != nil {
				return err
			}
			defer memory.Release(weight)
			data, err := readFile(ctx, source, formatKey(file), file, limiter)
			if err := consume(ctx, file, data, err); err != nil || options.OnProgress == nil {
				return err
			}
			progressMutex.Lock()
			defer progressMutex.Unlock()
			doneBytes += file.SizeBytes
			options.OnProgress(doneBytes, totalBytes)
			return nil
		})
	}
	return group.Wait()
}

// readRange, unlike objstore.ReadRange, abandons no attempt for being slow.
func readRange(
	ctx context.Context,
	store objstore.Store,
	key string,
	offset int64,
	buffer []byte,
) (byteCount int, err error) {
	err = objstore.Retry(ctx, func(ctx context.Context) error {
		byteCount, err = store.GetRange(ctx, key, offset, buffer)
		return err
	})
	return byteCount, err
}

func readFile(ctx context.Context, store objstore.Store, key string, file file, limiter *rate.Limiter) ([]byte, error) {
	// The extra byte detects an object that is longer than its reference.
	buffer, offset := make([]byte, file.SizeBytes+1), 0
	for isEnd := false; !isEnd && uint64(offset) < file.SizeBytes; {
		part := buffer[offset:]
		if len(part) > rangeBytes+1 {
			part = part[:rangeBytes]
		}
		if err := limiter.WaitN(ctx, min(len(part), rangeBytes)); err != nil {
			return nil, err
		}
		byteCount, err := readRange(ctx, store, key, int64(offset), part)
		if errors.Is(err, objstore.ErrNotFound) {
			return nil, fmt.Errorf("%s %w: it does not exist", key, errFileDamaged)
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		offset, isEnd = offset+byteCount, byteCount < len(part)
	}
	if uint64(offset) != file.SizeBytes {
		return nil, fmt.Errorf("%s %w: its size is not %d bytes", key, errFileDamaged, file.SizeBytes)
	}
	if checksum := format.Checksum(buffer[:offset]); checksum != file.Checksum {
		return nil, fmt.Errorf(
			"%s %w: its checksum is %08x, expected %08x",
			key,
			errFileDamaged,
			checksum,
			file.Checksum,
		)
	}
	return buffer[:offset], nil
}
