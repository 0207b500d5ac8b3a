package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// maxArchiveChunkCount bounds the chunks of one request archive.
	maxArchiveChunkCount = 1024
	// Chunks state no time, so these counts bound what a log writes in ResendWindow. They cover 200 chunks
	// and 27,000 requests per second.
	resendWindowChunkCount   = 1 << 16
	resendWindowRequestCount = 1 << 23
)

const archivesPrefix, archiveCopiesPrefix = "trim/requests/", "trim/request-copies/"

func formatArchivePrefix(log uint32) string { return fmt.Sprintf("%s%d/", archivesPrefix, log) }

// formatArchiveKey names an archive by its end, so the trim point and each archive lead to the one before.
func formatArchiveKey(log uint32, end uint64) string {
	return fmt.Sprintf("%s%016d", formatArchivePrefix(log), end)
}

// formatArchiveCopyPrefix is outside catalog.ShadowsPrefix, where the release d58eb88 expects only records.
func formatArchiveCopyPrefix(log uint32) string {
	return fmt.Sprintf("%s%d/", archiveCopiesPrefix, log)
}

// listArchiveKeys returns the key of an archive, and that of its copy.
func listArchiveKeys(log uint32, end uint64) []string {
	return []string{formatArchiveKey(log, end), fmt.Sprintf("%s%016d", formatArchiveCopyPrefix(log), end)}
}

// RequestIDSource is the part of Client that a RequestArchiver uses.
type RequestIDSource interface {
	AddRememberedIDs(ctx context.Context, archive *chunk.RequestArchive) error
}

// RequestArchiver keeps the request IDs of one log's trimmed chunks in the bucket for at least ResendWindow, so that
// a new owner recognizes their resends. It is not safe for concurrent use.
type RequestArchiver struct {
	bucket      bucketLog
	owner       RequestIDSource
	logger      *slog.Logger
	archivedEnd uint64
	// A faulty chunk below blockedEnd waits for the owner until ResendWindow after blockedTime.
	blockedEnd  uint64
	blockedTime time.Time
	// listedTimes has, by end, the time at which this process first listed each archive.
	listedTimes map[uint64]time.Time
}

// NewRequestArchiver returns the archiver of a log.
func NewRequestArchiver(store objstore.Store, owner RequestIDSource, logger *slog.Logger, log uint32) *RequestArchiver {
	return &RequestArchiver{
		bucket: bucketLog{
			store,
			catalog.New(store),
			log,
		},
		owner:       owner,
		logger:      logger,
		listedTimes: map[uint64]time.Time{},
	}
}

// ArchiveRequests must succeed before the trim point rises from trimPoint to end. A repeated call resumes.
func (a *RequestArchiver) ArchiveRequests(ctx context.Context, trimPoint, end uint64) error {
	from := max(trimPoint, a.archivedEnd, end-min(end, resendWindowChunkCount))
	if from >= end {
		return nil
	}
	// No archive expires while the log stands still, as in an outage that prolongs the clients' retries.
	if err := a.deleteExpiredArchives(ctx); err != nil {
		return err
	}
	for from < end {
		archiveEnd := min(end, from+maxArchiveChunkCount)
		archive, faultySequences, err := a.bucket.readRequestIDs(ctx, from, archiveEnd)
		if len(faultySequences) > 0 {
			err = a.completeArchive(ctx, archive, end)
		}
		if err == nil {
			err = a.bucket.createArchive(ctx, archive, archiveEnd)
		}
		if err != nil {
			return err
		}
		from, a.archivedEnd = archiveEnd, archiveEnd
	}
	return a.bucket.deleteTrimmedObjects(ctx, end)
}

// completeArchive adds the IDs in the owner's memory to an archive with a faulty chunk. It fails while the owner
// does not answer, until every chunk below trimEnd is older than ResendWindow.
func (a *RequestArchiver) completeArchive(ctx context.Context, archive *chunk.RequestArchive, trimEnd uint64) error {
	err := a.owner.AddRememberedIDs(ctx, archive)
	if err == nil {
		return nil
	}
	if archive.FirstSequence >= a.blockedEnd {
		a.blockedEnd, a.blockedTime = trimEnd, time.Now()
	}
	if time.Since(a.blockedTime) < ResendWindow {
		return fmt.Errorf("get the request IDs of a missing or corrupt chunk from the owner: %w", err)
	}
	a.logger.Warn("a trim drops the request IDs of a missing or corrupt chunk",
		"log", archive.Log, "from_sequence", archive.FirstSequence, "error", err)
	return nil
}

func (a *RequestArchiver) deleteExpiredArchives(ctx context.Context) error {
	ends, err := a.bucket.listArchiveEnds(ctx)
	if err != nil {
		return err
	}
	for _, end := range ends {
		if a.listedTimes[end].IsZero() {
			a.listedTimes[end] = time.Now()
		}
	}
	for end, listedTime := range a.listedTimes {
		if time.Since(listedTime) < ResendWindow {
			continue
		}
		if err := a.bucket.deleteArchive(ctx, end); err != nil {
			return err
		}
		delete(a.listedTimes, end)
	}
	return nil
}

// createArchive stores archive and its copy.
func (b bucketLog) createArchive(ctx context.Context, archive *chunk.RequestArchive, end uint64) error {
	keys, object := listArchiveKeys(b.log, end), chunk.EncodeRequestArchive(archive)
	return runParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		err := objstore.Create(ctx, b.store, keys[index], object, nil)
		// If the key exists, an earlier attempt or leader has archived every chunk below end.
		if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
			return fmt.Errorf("create %s: %w", keys[index], err)
		}
		return nil
	})
}

func (b bucketLog) deleteArchive(ctx context.Context, end uint64) error {
	keys := listArchiveKeys(b.log, end)
	return runParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		return objstore.Delete(ctx, b.store, keys[index])
	})
}

// listArchiveEnds returns, in ascending order, the end of each archive of which either copy is listed.
func (b bucketLog) listArchiveEnds(ctx context.Context) (ends []uint64, err error) {
	prefixes := []string{formatArchivePrefix(b.log), formatArchiveCopyPrefix(b.log)}
	listings := make([][]objstore.ObjectInfo, len(prefixes))
	err = runParallel(ctx, len(prefixes), func(ctx context.Context, index int) (err error) {
		listings[index], err = objstore.List(ctx, b.store, prefixes[index], "", listPageSize)
		return err
	})
	for _, object := range slices.Concat(listings...) {
		if end, err := catalog.ParseChunkKey(object.Key); err == nil {
			ends = append(ends, end)
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends), err
}

// readEitherArchive returns the first intact copy of an archive. Without one, isCorrupt is false if both are absent,
// as they are after their expiry.
func (b bucketLog) readEitherArchive(
	ctx context.Context, end uint64,
) (archive *chunk.RequestArchive, isCorrupt bool, err error) {
	for _, key := range listArchiveKeys(b.log, end) {
		if archive, err = b.readArchive(ctx, key); !catalog.IsUnreadable(err) {
			return archive, false, err
		}
		isCorrupt = isCorrupt || errors.Is(err, format.ErrCorrupt)
	}
	return nil, isCorrupt, nil
}

func (b bucketLog) readArchive(ctx context.Context, key string) (archive *chunk.RequestArchive, err error) {
	_, _, err = catalog.ReadAndDecode(ctx, b.store, key, func(data []byte) (err error) {
		archive, err = chunk.DecodeRequestArchive(data)
		return err
	})
	return archive, err
}

// FindCorruptArchives returns, by key, the error of each corrupt request archive and checkpoint of a log.
func FindCorruptArchives(ctx context.Context, store objstore.Store, log uint32) (map[string]error, error) {
	bucket, faults := bucketLog{store, catalog.New(store), log}, map[string]error{}
	for _, prefix := range []string{formatArchivePrefix(log), formatArchiveCopyPrefix(log), formatCheckpointPrefix(log)} {
		objects, err := objstore.List(ctx, store, prefix, "", 0)
		if err != nil {
			return nil, err
		}
		errs := make([]error, len(objects))
		err = runParallel(ctx, len(objects), func(ctx context.Context, index int) error {
			_, errs[index] = bucket.readArchive(ctx, objects[index].Key)
			return ignoreDamage(errs[index])
		})
		if err != nil {
			return nil, err
		}
		for index, err := range errs {
			if errors.Is(err, format.ErrCorrupt) {
				faults[objects[index].Key] = err
			}
		}
	}
	return faults, nil
}

// readRequestIDs reads the indexes of the chunks in [from, end). An absent or faulty chunk yields the IDs of its copy,
// or none.
func (b bucketLog) readRequestIDs(
	ctx context.Context, from, end uint64,
) (_ *chunk.RequestArchive, faultySequences []uint64, _ error) {
	// The chunk at end, if it exists, confirms the last one.
	indexes := make([]*chunk.Index, end-from+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backfillConcurrency)
	for offset := range end - from + 1 {
		group.Go(func() (err error) {
			indexes[offset], err = b.readOptionalIndex(ctx, from+offset)
			if err == nil && indexes[offset] == nil && from+offset < end {
				indexes[offset], err = b.readConfirmedCopyIndex(ctx, from+offset)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	archive := &chunk.RequestArchive{Log: b.log, FirstSequence: from, RequestIDs: make([][]chunk.RequestID, end-from)}
	for offset, index := range indexes[:end-from] {
		if index != nil && checkSuccessor(index, indexes[offset+1]) == nil {
			archive.RequestIDs[offset] = index.RequestIDs
		} else {
			faultySequences = append(faultySequences, from+uint64(offset))
		}
	}
	return archive, faultySequences, nil
}
