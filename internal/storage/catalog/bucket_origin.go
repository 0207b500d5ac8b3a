package catalog

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// BucketOriginKey has a random text. It is below BucketNamesPrefix, so a moved or restored bucket gets another one.
const BucketOriginKey = BucketNamesPrefix + "~origin"

// LoadBucketOrigin returns the text of BucketOriginKey, which it creates if it is absent. It returns "" if the store
// rejects that, as a full one does.
func (c *Catalog) LoadBucketOrigin(ctx context.Context) (string, error) {
	for {
		origin, _, err := objstore.Read(ctx, c.store, BucketOriginKey)
		if !errors.Is(err, objstore.ErrNotFound) {
			return string(origin), err
		}
		created := rand.Text()
		switch err := objstore.Create(ctx, c.store, BucketOriginKey, []byte(created), nil); {
		case errors.Is(err, objstore.ErrRejected):
			return "", nil
		case !errors.Is(err, objstore.ErrPreconditionFailed):
			return created, err
		}
	}
}
