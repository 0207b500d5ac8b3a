package server

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/base/memory"
)

func TestGarbageStaysWithinTheMemoryLimit(t *testing.T) {
	assert.Equal(t, 400, limitGCPercent(400, 0, memory.Unlimited))
	assert.Equal(t, 100, limitGCPercent(100, 100<<20, 900<<20))
	assert.Equal(t, 50, limitGCPercent(100, 400<<20, 900<<20))
	assert.Equal(t, minGCPercent, limitGCPercent(100, 700<<20, 900<<20))
}
