package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestLatestDropIsNotGuessedIfADropTimeIsUnknown(t *testing.T) {
	drops := []*seguepb.DroppedCollectionStatus{
		{CollectionId: 3, DroppedUnixMs: 1}, {CollectionId: 2, DroppedUnixMs: 2}, {CollectionId: 1},
	}
	_, err := findLatestDrop(drops)
	require.ErrorContains(t, err, "--id")
	for expectedID, candidates := range map[uint64][]*seguepb.DroppedCollectionStatus{2: drops[:2], 1: drops[2:]} {
		latest, err := findLatestDrop(candidates)
		require.NoError(t, err)
		require.Equal(t, expectedID, latest.GetCollectionId())
	}
}
