package proxy

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRetriesOfTwoReadsWithACommonSlotAreBothRecognized(t *testing.T) {
	var refused refusedReads
	hashes := []uint64{0x1111_1111_0001_0007, 0x2222_2222_0002_0007}
	for _, hash := range hashes {
		refused.addHash(hash)
	}
	for _, hash := range hashes {
		assert.True(t, refused.takeHash(hash), "hash %#x", hash)
		assert.False(t, refused.takeHash(hash), "hash %#x", hash)
	}
}
