package milvusapi

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGoIdentifierHasItsRevisionAndIsDistinct(t *testing.T) {
	// A repaired directory continues at the time in milliseconds.
	for _, revision := range []uint64{0, 1, 2, 1000, 1 << 31, 1_800_000_000_000} {
		identifiers := map[int64]bool{}
		for range 20 {
			identifier := newGoIdentifier(revision)
			identifiers[identifier] = true
			require.Positive(t, identifier)
			require.Equal(t, revision, getConnectRevision(addHeaders(t, fmt.Sprint("identifier=", identifier))))
		}
		require.Greater(t, len(identifiers), 10, "revision %d", revision)
	}
}

func TestOtherIdentifierHasNoRevision(t *testing.T) {
	for _, identifier := range []any{7, 1 << 32, 1<<53 - 1, revisionFlag - 1, math.MaxInt64, uint64(math.MaxUint64), -1, "text"} {
		require.Zero(t, getConnectRevision(addHeaders(t, fmt.Sprint("identifier=", identifier))), identifier)
	}
}
