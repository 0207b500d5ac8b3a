package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// quarantinePrefix holds a copy of each object that a repair has replaced.
const quarantinePrefix = "quarantine/"

// QuarantineObject copies the object at key below quarantinePrefix, and returns its ETag, or "" if it is absent.
func QuarantineObject(ctx context.Context, store objstore.Store, key string) (etag string, err error) {
	data, etag, err := objstore.Read(ctx, store, key)
	if err == nil {
		err = objstore.Create(ctx, store, fmt.Sprintf("%s%s-%08x", quarantinePrefix, key, format.Checksum(data)), data, nil)
	}
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrPreconditionFailed) {
		return etag, nil
	}
	return etag, err
}
