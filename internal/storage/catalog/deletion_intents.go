package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A deletion intent lists the data files whose DELETE may be in transit. It is an immutable manifest that has only
// retired files, so no rollback of another object hides it.

// DeletionIntentsPrefix is the key prefix of the deletion intents of all collections.
const DeletionIntentsPrefix = "trim/deletions/"

func formatDeletionIntentPrefix(collectionID uint64) string {
	return fmt.Sprintf("%s%d/", DeletionIntentsPrefix, collectionID)
}

// CreateDeletionIntent stores fileKeys, and returns the key of the new object.
func (c *Catalog) CreateDeletionIntent(ctx context.Context, collectionID uint64, fileKeys []string) (string, error) {
	intent := &seguepb.Manifest{Header: &seguepb.RecordHeader{Revision: 1}}
	for _, fileKey := range fileKeys {
		intent.RetiredFiles = append(intent.RetiredFiles, &seguepb.RetiredFile{Key: fileKey})
	}
	at := location{key: formatDeletionIntentPrefix(collectionID) + rand.Text(), kind: format.KindManifest}
	_, err := c.write(ctx, at, intent, "")
	return at.key, err
}

// ReadDeletionIntents returns the file keys of a collection's intents, by the intent's key. A corrupt one has none.
// It does not read the intents in known.
func (c *Catalog) ReadDeletionIntents(
	ctx context.Context, collectionID uint64, known map[string][]string,
) (map[string][]string, error) {
	objects, err := objstore.List(ctx, c.store, formatDeletionIntentPrefix(collectionID), "", 0)
	if err != nil {
		return nil, err
	}
	fileKeys := make([][]string, len(objects))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for index, object := range objects {
		if fileKeys[index] = known[object.Key]; fileKeys[index] == nil {
			group.Go(func() (err error) {
				fileKeys[index], err = c.readDeletionIntent(ctx, object.Key)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	intents := map[string][]string{}
	for index, object := range objects {
		intents[object.Key] = fileKeys[index]
	}
	return intents, nil
}

func (c *Catalog) readDeletionIntent(ctx context.Context, key string) (fileKeys []string, err error) {
	intent, err := readExisting[*seguepb.Manifest](ctx, c, location{key: key, kind: format.KindManifest})
	if errors.Is(err, objstore.ErrNotFound) || IsUnreadable(err) {
		return nil, nil
	}
	for _, file := range intent.GetRetiredFiles() {
		fileKeys = append(fileKeys, file.GetKey())
	}
	return fileKeys, err
}
