package catalog

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// VerifyBufferBytes bounds the memory of VerifyFile.
const VerifyBufferBytes = 8 << 20

// VerifyFile compares a file with the size and the checksum of its reference, in bounded memory.
func VerifyFile(ctx context.Context, store objstore.Store, file *seguepb.FileReference) error {
	return ConfirmCorruption(func() ([]byte, error) {
		// The message has the checksum of the response.
		err := compareFile(ctx, store, file)
		return fmt.Append(nil, err), err
	})
}

func compareFile(ctx context.Context, store objstore.Store, file *seguepb.FileReference) error {
	kind := format.Kind(file.GetKind())
	// The extra byte detects an object that is longer than its reference.
	buffer := make([]byte, min(file.GetSizeBytes(), VerifyBufferBytes)+1)
	var checksum uint32
	var offset uint64
	for {
		byteCount, err := objstore.ReadRange(ctx, store, file.GetKey(), int64(offset), buffer)
		if err != nil {
			return err
		}
		if byteCount == len(buffer) && offset+uint64(byteCount) <= file.GetSizeBytes() {
			// The last byte is read again, so no range starts at the end of the object.
			checksum, offset = format.UpdateChecksum(checksum, buffer[:byteCount-1]), offset+uint64(byteCount-1)
			continue
		}
		if offset+uint64(byteCount) != file.GetSizeBytes() {
			return format.NewCorruptError(kind, "the size differs from the referenced %d bytes", file.GetSizeBytes())
		}
		if checksum = format.UpdateChecksum(checksum, buffer[:byteCount]); checksum != file.GetChecksum() {
			return format.NewCorruptError(kind, "the checksum is %08x, expected %08x", checksum, file.GetChecksum())
		}
		return nil
	}
}
