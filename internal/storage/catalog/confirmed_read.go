package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const maxCorruptReadCount = 4

// ConfirmCorruption calls read, and repeats it after format.ErrCorrupt. A response can be damaged in transit, so it
// returns that error only after two equal responses. response is the invalid bytes or a digest of them.
func ConfirmCorruption(read func() (response []byte, err error)) error {
	var previous []byte
	for readCount := 1; readCount <= maxCorruptReadCount; readCount++ {
		response, err := read()
		if !errors.Is(err, format.ErrCorrupt) || readCount > 1 && bytes.Equal(response, previous) {
			return err
		}
		previous = response
	}
	return fmt.Errorf("%d reads have returned different invalid bytes", maxCorruptReadCount)
}

// ReadAndDecode passes the object at key to decode, under ConfirmCorruption. It returns the last response.
func ReadAndDecode(
	ctx context.Context, store objstore.Store, key string, decode func(data []byte) error,
) (data []byte, etag string, err error) {
	err = ConfirmCorruption(func() (_ []byte, err error) {
		if data, etag, err = objstore.Read(ctx, store, key); err != nil {
			return nil, err
		}
		return data, decode(data)
	})
	return data, etag, err
}
