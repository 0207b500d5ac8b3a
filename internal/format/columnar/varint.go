package columnar

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// VarintReader consumes unsigned varints and byte strings. After a failure every read returns zero,
// so a caller checks Err once.
type VarintReader struct {
	// Data is the unread input.
	Data []byte
	Err  error
}

// ReadUint64 returns the next varint, which must be at most limit.
func (r *VarintReader) ReadUint64(limit uint64) uint64 {
	value, length := binary.Uvarint(r.Data)
	switch {
	case length <= 0:
		r.recordError(errors.New("varint is truncated or exceeds 64 bits"))
	case value > limit:
		r.recordError(fmt.Errorf("value %d exceeds the limit %d", value, limit))
	default:
		r.Data = r.Data[length:]
		return value
	}
	return 0
}

// ReadInt returns the next varint, which must be in [0, limit].
func (r *VarintReader) ReadInt(limit int) int {
	return int(r.ReadUint64(uint64(max(limit, 0))))
}

// ReadBytes returns the next length-prefixed byte string without copying it.
func (r *VarintReader) ReadBytes() []byte {
	length := r.ReadInt(math.MaxInt)
	if length > len(r.Data) {
		r.recordError(fmt.Errorf("length %d exceeds the %d remaining bytes", length, len(r.Data)))
		return nil
	}
	value := r.Data[:length:length]
	r.Data = r.Data[length:]
	return value
}

func (r *VarintReader) recordError(err error) {
	if r.Err == nil {
		r.Data, r.Err = nil, err
	}
}
