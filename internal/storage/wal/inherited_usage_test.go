package wal

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestNewOwnerCountsTheUnflushedBytesOfAllEarlierChunks(t *testing.T) {
	for name, isHandover := range map[string]bool{"crash": false, "handover": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				const busyCollection = testCollection + 1
				c.setCollections(testCollection, busyCollection)
				shards := []*seguepb.ShardLogState{makeShard(testCollection, 1), makeShard(busyCollection, 1)}
				first := c.startOwnerOfShards("a", Limits{}, shards...)
				c.appendValues(strings.Repeat("x", 100_000))
				for range recoveryChunkCount + 20 {
					c.requireLogged(makeCollectionWrite(busyCollection, "key"))
				}
				expected := first.CollectReports()[0].GetShards()

				second := c.addOwner("b", Limits{})
				if isHandover {
					first.SetAssignments(second.makeAssignments(shards...))
				} else {
					first.kill()
				}
				second.SetAssignments(second.makeAssignments(shards...))
				time.Sleep(10 * time.Second)
				report := second.CollectReports()[0]
				require.Greater(c, report.GetFirstKnownSequence(), uint64(2))
				for index, shard := range report.GetShards() {
					require.Equal(c, expected[index].GetUnflushedBytes(), shard.GetUnflushedBytes())
				}
			})
		})
	}
}

func TestSampleOfChunksIsBoundedAndStandsForAllBytes(t *testing.T) {
	const largeSequence, largeBytes = 5000, 64 << 20
	var chunks []catalog.ListedChunk
	var totalBytes, representedBytes, representedLargeBytes int64
	for sequence := range uint64(20_000) {
		listed := catalog.ListedChunk{Sequence: sequence, SizeBytes: int64(1000 + sequence%7*3000)}
		if sequence == largeSequence {
			listed.SizeBytes = largeBytes
		}
		chunks, totalBytes = append(chunks, listed), totalBytes+listed.SizeBytes
	}
	sample := sampleChunks(chunks)
	require.LessOrEqual(t, len(sample), maxSampledChunkCount)
	for _, sampled := range sample {
		if representedBytes += sampled.representedBytes; sampled.Sequence == largeSequence {
			representedLargeBytes = sampled.representedBytes
		}
	}
	require.Equal(t, totalBytes, representedBytes)
	require.InDelta(t, largeBytes, representedLargeBytes, float64(totalBytes/maxSampledChunkCount))
}
