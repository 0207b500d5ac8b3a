package segmentv2

import (
	"bytes"
	"fmt"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
)

// valueFieldHeader is the Thrift header of KeyValue.value after KeyValue.key: the next field, binary.
const valueFieldHeader = "\x18"

// findMetadataValue returns the value of a metadata key and its offset in tail, which contains the
// footer. Only the other metadata follows a key, so its last occurrence is the right one.
//
// The footer is not decoded as a whole, because parquet-go's decoder allocates whatever length a
// list states: 64 GiB for a damaged footer of 7 bytes.
func findMetadataValue(tail []byte, key string) (offset int, value []byte, found bool) {
	prefix := []byte(key + valueFieldHeader)
	keyOffset := bytes.LastIndex(tail, prefix)
	if keyOffset < 0 {
		return 0, nil, false
	}
	input := columnar.VarintReader{Data: tail[keyOffset+len(prefix):]}
	value = input.ReadBytes()
	return len(tail) - len(input.Data) - len(value), value, input.Err == nil
}

// computeFileChecksum returns the offset in tail and the expected content of checksumKey's value.
// tail ends the file and contains the footer; prefixChecksum covers the bytes before it.
func computeFileChecksum(prefixChecksum uint32, tail []byte) (offset int, digits string, found bool) {
	offset, value, found := findMetadataValue(tail, checksumKey)
	if !found || len(value) != checksumDigitCount {
		return 0, "", false
	}
	checksum := format.UpdateChecksum(
		format.UpdateChecksum(prefixChecksum, tail[:offset]),
		tail[offset+checksumDigitCount:],
	)
	return offset, fmt.Sprintf("%08x", checksum), true
}
