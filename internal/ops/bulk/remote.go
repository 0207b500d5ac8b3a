package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	remoteScheme        = "s3://"
	downloadPartBytes   = 8 << 20
	downloadConcurrency = 16
)

func isRemote(path string) bool { return strings.HasPrefix(path, remoteScheme) }

// remoteFiles reads objects by their s3:// URLs.
type remoteFiles struct {
	openBucket func(name string) (objstore.Store, error)
	buckets    map[string]objstore.Store
	// sizes has each listed object, by URL.
	sizes map[string]int64
}

func (r *remoteFiles) locateObject(ctx context.Context, url string) (store objstore.Store, key string, err error) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(url, remoteScheme), "/")
	if bucket == "" || r.openBucket == nil {
		return nil, "", errors.New("expected a local path or s3://BUCKET/PREFIX")
	}
	if r.buckets[bucket] == nil {
		if store, err = r.openBucket(bucket); err != nil {
			return nil, "", err
		}
		// Later requests are retried without a limit, so an unreachable store must be reported here.
		if _, err := store.List(ctx, key, "", 1); err != nil {
			return nil, "", err
		}
		r.buckets[bucket] = store
	}
	return r.buckets[bucket], key, nil
}

// listObjects returns url if it names an object, and otherwise the data files below it.
func (r *remoteFiles) listObjects(ctx context.Context, url string) ([]string, error) {
	store, key, err := r.locateObject(ctx, url)
	if err != nil {
		return nil, err
	}
	// The shorter prefix also lists the definition of a compressed export.
	objects, err := objstore.List(ctx, store, strings.TrimSuffix(key, ".gz"), "", 0)
	if err != nil {
		return nil, err
	}
	directory := strings.TrimSuffix(url, "/") + "/"
	bucketURL := strings.TrimSuffix(strings.TrimSuffix(url, key), "/") + "/"
	var names []string
	isDirectory := func(object objstore.ObjectInfo) bool {
		index, _ := slices.BinarySearchFunc(objects, object.Key+"/", func(other objstore.ObjectInfo, key string) int {
			return strings.Compare(other.Key, key)
		})
		return object.SizeBytes == 0 && index < len(objects) && strings.HasPrefix(objects[index].Key, object.Key+"/")
	}
	for _, object := range objects {
		// A console or a file system driver creates an empty object for each directory.
		if strings.HasSuffix(object.Key, "/") || isDirectory(object) {
			continue
		}
		r.sizes[bucketURL+object.Key] = object.SizeBytes
		if name, isInside := strings.CutPrefix(bucketURL+object.Key, directory); isInside {
			names = append(names, name)
		}
	}
	if _, isObject := r.sizes[url]; isObject && len(names) == 0 {
		return []string{url}, nil
	}
	return selectDataFiles(directory, names)
}

func (r *remoteFiles) readRange(ctx context.Context, url string, offset int64, buffer []byte) (int, error) {
	store, key, err := r.locateObject(ctx, url)
	if err != nil {
		return 0, err
	}
	return objstore.ReadRange(ctx, store, key, offset, buffer)
}

// downloadObject stores an object in directory, beside the stored schema of an export, and returns its path.
func (r *remoteFiles) downloadObject(ctx context.Context, url, directory string) (string, error) {
	for _, definitionURL := range listDefinitionPaths(url) {
		if _, exists := r.sizes[definitionURL]; exists {
			if _, err := r.downloadObject(ctx, definitionURL, directory); err != nil {
				return "", err
			}
		}
	}
	file, err := os.Create(filepath.Join(directory, path.Base(url)))
	if err != nil {
		return "", err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for offset, size := int64(0), r.sizes[url]; offset < size && ctx.Err() == nil; offset += downloadPartBytes {
		group.Go(func() error {
			length := min(downloadPartBytes, size-offset)
			// The extra byte of the last part detects an object that has grown since the listing.
			buffer := make([]byte, length+(offset+length)/size)
			byteCount, err := r.readRange(ctx, url, offset, buffer)
			if err != nil {
				return err
			} else if int64(byteCount) != length {
				return errFileChanged
			}
			if _, err = file.WriteAt(buffer[:length], offset); err != nil {
				return fmt.Errorf("%w; TMPDIR selects the directory of the download", err)
			}
			return nil
		})
	}
	// With a constant time, checkUnchanged compares two downloads by their contents.
	return file.Name(), errors.Join(
		group.Wait(),
		file.Close(),
		os.Chtimes(file.Name(), time.Unix(1, 0), time.Unix(1, 0)),
	)
}
