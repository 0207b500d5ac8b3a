package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A deletion intent lists the data files whose DELETE may be in transit. It is an immutable manifest that has only
// retired files, so no rollback of another object hides it.

func formatDeletionIntentPrefix(collectionID uint64) string {
	return fmt.Sprintf("trim/deletions/%d/", collectionID)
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
func (c *Catalog) ReadDeletionIntents(ctx context.Context, collectionID uint64) (map[string][]string, error) {
	objects, err := objstore.List(ctx, c.store, formatDeletionIntentPrefix(collectionID), "", 0)
	if err != nil {
		return nil, err
	}
	intents := map[string][]string{}
	for _, object := range objects {
		intent, err := readExisting[*seguepb.Manifest](ctx, c, location{key: object.Key, kind: format.KindManifest})
		if errors.Is(err, objstore.ErrNotFound) {
			continue
		} else if err != nil && !IsUnreadable(err) {
			return nil, err
		}
		intents[object.Key] = nil
		for _, file := range intent.GetRetiredFiles() {
			intents[object.Key] = append(intents[object.Key], file.GetKey())
		}
	}
	return intents, nil
}
