package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// trimPrefix has the trim points of the logs, their stored ends and their request archives.
const trimPrefix = "trim/"

// ErrBucketInUse reports a bucket that a restore must not change.
var ErrBucketInUse = errors.New("the bucket is in use")

func (l *Location) formatStoreKey(file file) string { return l.prefix + file.formatLocationKey() }

func newDamageError(name string, problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	slices.Sort(problems)
	return fmt.Errorf("backup %q is %w:\n  %s", name, ErrDamaged, strings.Join(problems, "\n  "))
}

// VerifyBackup reads every file of a backup. It returns ErrDamaged with the key of each one that is missing or corrupt.
func (l *Location) VerifyBackup(ctx context.Context, name string, options Options) (Summary, error) {
	image, err := l.readDescriptor(ctx, completePrefix, name)
	if err != nil {
		return Summary{}, err
	}
	var mutex sync.Mutex
	var problems []string
	recordProblem := func(_ context.Context, _ file, _ []byte, err error) error {
		if !errors.Is(err, errFileDamaged) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		problems = append(problems, err.Error())
		return nil
	}
	err = transferFiles(ctx, l.store, l.formatStoreKey, image.Files, options, recordProblem)
	return image.summarize(name, StateComplete), errors.Join(err, newDamageError(name, problems))
}

// RestoreBackup makes an empty bucket that of a new cluster. A repeated call continues a failed one.
//
// The directory is stored first and the cluster record last, because nodes refuse a bucket that has only the former.
func (l *Location) RestoreBackup(
	ctx context.Context, name string, bucket objstore.Store, options Options,
) (result Result, err error) {
	image, err := l.readDescriptor(ctx, completePrefix, name)
	if err != nil {
		return result, err
	}
	bucket = l.limitRetries(bucket)
	cluster, err := catalog.DecodeRecord(format.KindCluster, image.Records[catalog.ClusterKey])
	if err != nil {
		return result, newDamageError(name, []string{err.Error()})
	}
	cluster.(*seguepb.ClusterRecord).ClusterId = rand.Text()
	clusterData, err := catalog.EncodeRecord(format.KindCluster, cluster)
	if err != nil {
		return result, err
	}
	if err := checkRestoreTarget(ctx, bucket, image); err != nil {
		return result, err
	}
	if err := l.checkSizes(ctx, name, image); err != nil {
		return result, err
	}
	if err := createRecord(ctx, bucket, catalog.DirectoryKey, image.Records[catalog.DirectoryKey]); err != nil {
		return result, err
	}
	sizes, err := NewLocation("", bucket).listSizes(ctx, catalog.CollectionsPrefix)
	if err != nil {
		return result, err
	}
	missing := slices.DeleteFunc(
		slices.Clone(image.Files),
		func(file file) bool { return sizes[file.Key] == file.SizeBytes },
	)
	storeFile := func(ctx context.Context, file file, data []byte, err error) error {
		if errors.Is(err, errFileDamaged) {
			return newDamageError(name, []string{err.Error()})
		} else if err != nil {
			return err
		}
		return objstore.Create(ctx, bucket, file.Key, data, nil)
	}
	if err := transferFiles(ctx, l.store, l.formatStoreKey, missing, options, storeFile); err != nil {
		return result, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for key, data := range image.Records {
		if key != catalog.ClusterKey && key != catalog.DirectoryKey {
			group.Go(func() error { return createRecord(groupContext, bucket, key, data) })
		}
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result = newResult(name, image, missing)
	return result, createRecord(ctx, bucket, catalog.ClusterKey, clusterData)
}

func createRecord(ctx context.Context, bucket objstore.Store, key string, data []byte) error {
	if _, err := objstore.Write(ctx, bucket, key, data, objstore.PutOptions{}); err != nil {
		return fmt.Errorf("create %s: %w", key, err)
	}
	return nil
}

// checkRestoreTarget accepts a bucket without the objects of a cluster, or with an unfinished restore of image.
func checkRestoreTarget(ctx context.Context, bucket objstore.Store, image *descriptor) error {
	prefixes := []string{catalog.ClusterKey, catalog.ShadowsPrefix, catalog.LogsPrefix, catalog.ChunkCopiesPrefix}
	// The new cluster would adopt such an object if the backup lacks it.
	optionalKeys := slices.AppendSeq([]string{catalog.CallHistoryKey, catalog.AccessKey}, maps.Keys(copiedRecordKinds))
	directory, _, err := objstore.Read(ctx, bucket, catalog.DirectoryKey)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	if err != nil || !bytes.Equal(directory, image.Records[catalog.DirectoryKey]) {
		prefixes = append(prefixes, catalog.DirectoryKey, catalog.CollectionsPrefix, trimPrefix)
		prefixes = append(prefixes, optionalKeys...)
	}
	for _, prefix := range prefixes {
		objects, err := objstore.List(ctx, bucket, prefix, "", 1)
		if err != nil {
			return err
		}
		if len(objects) > 0 && (objects[0].Key == prefix || !slices.Contains(optionalKeys, prefix)) {
			return fmt.Errorf("%w: it has the object %q of a cluster or of another restore; "+
				"restore into an empty bucket, and start the nodes afterwards", ErrBucketInUse, objects[0].Key)
		}
	}
	return nil
}

// checkSizes refuses a backup with a missing or truncated file before anything is written.
func (l *Location) checkSizes(ctx context.Context, name string, image *descriptor) error {
	sizes, err := l.listSizes(ctx, filesPrefix)
	if err != nil {
		return err
	}
	var problems []string
	for _, file := range image.Files {
		if sizeBytes := sizes[file.formatLocationKey()]; sizeBytes != file.SizeBytes {
			problems = append(problems, fmt.Sprintf("%s %v: it has %d bytes, expected %d",
				l.formatStoreKey(file), errFileDamaged, sizeBytes, file.SizeBytes))
		}
	}
	return newDamageError(name, problems)
}
