package filecache

import (
	"context"
	"errors"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// ReadFile is Open for a caller that needs a verified copy on the heap, as an upload does: a cancelled request can
// read its body after it has returned. It returns ErrDamaged if the file has changed since an earlier Open.
func (c *Cache) ReadFile(ctx context.Context, reference *seguepb.FileReference, pacer objstore.Pacer) ([]byte, error) {
	group := NewGroup(c, nil)
	file, err := group.Open(ctx, reference, pacer)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var data []byte
	err = RunGuarded(func() error {
		data = columnar.AppendInParts(nil, file.Data)
		if format.Checksum(data) != reference.GetChecksum() {
			return file.entry.markDamaged(errors.New("a copy of the mapping has another checksum"))
		}
		return nil
	}, group)
	return data, err
}
