package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// FindOldFiles lists the data files and log chunks in the bucket that hold a format other than
// generation's. It reads the objects themselves and no manifest, so it includes the files of snapshots.
func FindOldFiles(ctx context.Context, store objstore.Store, generation format.Generation) ([]string, error) {
	var objects []objstore.ObjectInfo
	err := objstore.Retry(ctx, func(ctx context.Context) (err error) {
		objects, err = store.List(ctx, "", "", 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	oldKeys := make([]string, len(objects))
	var group errgroup.Group
	group.SetLimit(16)
	for i, object := range objects {
		group.Go(func() error {
			isOld, err := hasOldFormat(ctx, store, object.Key, generation)
			if isOld {
				oldKeys[i] = object.Key
			} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
				return fmt.Errorf("%s: %w", object.Key, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(oldKeys, func(key string) bool { return key == "" }), err
}

func hasOldFormat(ctx context.Context, store objstore.Store, key string, generation format.Generation) (bool, error) {
	data := make([]byte, format.HeaderSize)
	if strings.HasPrefix(key, catalog.LogsPrefix) {
		err := objstore.Retry(ctx, func(ctx context.Context) (err error) {
			data, _, err = store.Get(ctx, key)
			return err
		})
		if err != nil {
			return false, err
		}
		_, records, err := chunk.Decode(data)
		return slices.ContainsFunc(records, func(record *seguepb.LogRecord) bool {
			return record.GetVersion() != format.GetVersion(generation, format.KindRecord)
		}), err
	}
	if !strings.HasPrefix(key, catalog.CollectionsPrefix) {
		return false, nil
	}
	err := objstore.Retry(ctx, func(ctx context.Context) error {
		_, err := store.GetRange(ctx, key, 0, data)
		return err
	})
	if err != nil {
		return false, err
	}
	const parquetMagic, parquetSegmentVersion = "PAR1", 2
	if bytes.HasPrefix(data, []byte(parquetMagic)) {
		return parquetSegmentVersion != format.GetVersion(generation, format.KindSegment), nil
	}
	header, err := format.ParseHeader(data)
	// The version of a catalog record depends on its content.
	_, differsByGeneration := format.Generations[generation][header.Kind]
	return err == nil && differsByGeneration && header.Version != format.GetVersion(generation, header.Kind), err
}
