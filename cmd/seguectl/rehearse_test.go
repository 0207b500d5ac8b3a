package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRehearsalWithoutATargetNamesTheNextGeneration(t *testing.T) {
	err := newNoRehearsalError(makeReleaseStatus(2, release{2, "old"}, release{3, "new"}))
	require.ErrorContains(t, err, "writes generation 2 already; pass `--to 3`")
	for _, generation := range []uint32{2, 3} {
		err = newNoRehearsalError(makeReleaseStatus(generation, release{generation, "new"}))
		require.ErrorContains(t, err, "the cluster writes the newest generation")
	}
}
