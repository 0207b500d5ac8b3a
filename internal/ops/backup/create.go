package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// CreateBackup stores every write that the cluster has acknowledged before the call. It copies only the files that
// the location lacks, so a repeated call continues a failed one. bucket is the cluster's. An empty name selects the
// time and the start of the cluster's ID.
func (l *Location) CreateBackup(
	ctx context.Context, name string, client Client, bucket objstore.Store, options Options,
) (result Result, err error) {
	bucket = l.limitRetries(bucket)
	creationTime, snapshots := time.Now().UTC(), newSnapshotSet(client, bucket, l.URL)
	snapshots.reportNotice = l.reportNotice
	clusterID, err := snapshots.checkCluster(ctx)
	if err != nil {
		return result, err
	}
	name = cmp.Or(name, fmt.Sprintf("%s-%.8s", creationTime.Format("20060102T150405Z"), clusterID))
	if _, err := l.readDescriptor(ctx, completePrefix, name); err == nil {
		return result, fmt.Errorf("%s already has the backup %q", l.URL, name)
	} else if !errors.Is(err, objstore.ErrNotFound) {
		return result, err
	}
	orderTime, err := l.chooseOrderTime(ctx, clusterID, creationTime)
	if err != nil {
		return result, err
	}
	// These are the snapshots of an earlier creation that was killed.
	if err := snapshots.dropSnapshots(ctx, snapshots.locationPrefix); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, snapshots.releaseSnapshots(ctx)) }()
	var copiedEarly []file
	snapshots.storeFiles = func(ctx context.Context, files []file) error {
		part := &descriptor{
			Version:      descriptorVersion,
			CreationTime: creationTime,
			OrderTime:    orderTime,
			ClusterID:    clusterID,
			Files:        files,
		}
		_, copied, err := l.storeFiles(ctx, name, part, bucket, options)
		copiedEarly = append(copiedEarly, copied...)
		return err
	}
	image, err := snapshots.captureImage(ctx)
	if err != nil {
		return result, err
	}
	image.CreationTime, image.OrderTime = creationTime, orderTime
	if result, err = l.storeImage(ctx, name, image, bucket, options); err != nil {
		return result, err
	}
	result.CopiedFileCount += len(copiedEarly)
	result.CopiedBytes += sumSizes(copiedEarly)
	result.OmittedCollections = snapshots.omittedNames
	for _, name := range result.OmittedCollections {
		l.reportNotice("the backup lacks the collection %q, which was dropped during its creation", name)
	}
	return result, nil
}

// chooseOrderTime makes a new backup follow the others of its cluster, also if the clock of a host is wrong.
// Otherwise a prune could keep those and delete the new one.
func (l *Location) chooseOrderTime(
	ctx context.Context,
	clusterID string,
	creationTime time.Time,
) (orderTime time.Time, err error) {
	summaries, err := l.ListBackups(ctx)
	for _, summary := range summaries {
		if summary.ClusterID == clusterID && !summary.orderTime.Before(creationTime) {
			orderTime = summary.orderTime.Add(time.Nanosecond)
		}
	}
	return orderTime, err
}

func (l *Location) storeImage(
	ctx context.Context, name string, image *descriptor, bucket objstore.Store, options Options,
) (result Result, err error) {
	data, copied, err := l.storeFiles(ctx, name, image, bucket, options)
	if err != nil {
		return result, err
	}
	unfinishedKey, completeKey := unfinishedPrefix+name+descriptorSuffix, completePrefix+name+descriptorSuffix
	if err := l.createObject(ctx, completeKey, data); err != nil {
		return result, fmt.Errorf("create %s: %w", completeKey, err)
	}
	// Only the unfinished descriptor has protected the files until now.
	stored, err := l.readObject(ctx, unfinishedKey)
	if errors.Is(err, objstore.ErrNotFound) || err == nil && !bytes.Equal(stored, data) {
		return result, errors.Join(fmt.Errorf("backup %q was pruned or replaced during its creation", name),
			l.deleteOrRetire(ctx, completeKey))
	} else if err != nil {
		return result, err
	}
	return newResult(name, image, copied), l.deleteObject(ctx, unfinishedKey)
}

// storeFiles stores the unfinished descriptor first and reads the prune lock second, while PruneBackups stores the
// lock first and lists the descriptors second. So no file that it skips is deleted. data is the encoded descriptor.
func (l *Location) storeFiles(
	ctx context.Context, name string, image *descriptor, bucket objstore.Store, options Options,
) (data []byte, copied []file, err error) {
	if data, err = l.storeUnfinishedDescriptor(ctx, name, image); err != nil {
		return nil, nil, err
	}
	if lockKeys, err := l.listLockKeys(ctx); err != nil || len(lockKeys) > 0 {
		return nil, nil, cmp.Or(err, errPruneLocked)
	}
	missing, err := l.findMissingFiles(ctx, image.Files)
	if err != nil {
		return nil, nil, err
	}
	if err := l.checkKeysAreUsable(ctx, name, image.Files); err != nil {
		return nil, nil, err
	}
	storeFile := func(ctx context.Context, file file, data []byte, err error) error {
		if err != nil {
			return fmt.Errorf("the cluster's bucket: %w", err)
		}
		return objstore.Create(ctx, l.store, l.formatStoreKey(file), data, nil)
	}
	return data, missing, transferFiles(
		ctx,
		bucket,
		func(file file) string { return file.Key },
		missing,
		options,
		storeFile,
	)
}

func (l *Location) storeUnfinishedDescriptor(ctx context.Context, name string, image *descriptor) ([]byte, error) {
	retired, err := l.readRetiredKeys(ctx)
	if err != nil {
		return nil, err
	}
	image.avoidRetiredKeys(retired)
	data, err := image.encode()
	if err != nil {
		return nil, err
	}
	key := unfinishedPrefix + name + descriptorSuffix
	if err := l.deleteObject(ctx, key); err != nil {
		return nil, err
	}
	return data, l.createObject(ctx, key, data)
}

// findMissingFiles also deletes each file that has a wrong size.
func (l *Location) findMissingFiles(ctx context.Context, files []file) ([]file, error) {
	sizes, err := l.listSizes(ctx, filesPrefix)
	if err != nil {
		return nil, err
	}
	var listedKeys, damagedKeys []string
	for _, file := range files {
		key := file.formatLocationKey()
		if sizeBytes, isListed := sizes[key]; isListed && sizeBytes == file.SizeBytes {
			listedKeys = append(listedKeys, key)
		} else if isListed {
			damagedKeys = append(damagedKeys, key)
		}
	}
	// A listing that lags still has a deleted file.
	var storedKeys sync.Map
	err = runForKeys(listedKeys, func(key string) error {
		_, err := objstore.ReadRange(ctx, l.store, l.prefix+key, 0, make([]byte, 1))
		if err == nil {
			storedKeys.Store(key, true)
		} else if !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(files), func(file file) bool {
		_, isStored := storedKeys.Load(file.formatLocationKey())
		return isStored
	}), l.deleteOrRetire(ctx, damagedKeys...)
}

// checkKeysAreUsable follows the check of the lock, so it sees the retired keys of each earlier prune.
func (l *Location) checkKeysAreUsable(ctx context.Context, name string, files []file) error {
	retired, err := l.readRetiredKeys(ctx)
	if err != nil {
		return err
	}
	if listKey := retired[completePrefix+name+descriptorSuffix]; listKey != "" {
		return fmt.Errorf("a DELETE of an earlier backup %q has failed and could still remove a new one; "+
			"use another name, or remove that one from %s", name, l.prefix+listKey)
	}
	for _, file := range files {
		if key := file.formatLocationKey(); retired[key] != "" {
			return fmt.Errorf("a DELETE of %s has just failed; repeat the command", l.prefix+key)
		}
	}
	return nil
}
