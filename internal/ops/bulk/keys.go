package bulk

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/model/column"
)

// hashKeys returns the sorted hashes of keys.
func hashKeys(keys *column.Column) []uint64 {
	hashes := make([]uint64, keys.Len())
	for row := range hashes {
		hashes[row] = xxhash.Sum64(keys.Bytes(row))
	}
	slices.Sort(hashes)
	return hashes
}

func hasCommonHash(left, right []uint64) bool {
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0] == right[0]:
			return true
		case left[0] < right[0]:
			left = left[1:]
		default:
			right = right[1:]
		}
	}
	return false
}
