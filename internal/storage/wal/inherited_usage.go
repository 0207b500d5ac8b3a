package wal

import (
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A new owner reads the indexes of only the last recoveryChunkCount chunks. It estimates each shard's unflushed bytes in
// the earlier ones from a listing and a sample, so that a takeover postpones neither a flush nor backpressure.

// maxSampledChunkCount bounds the indexes that the estimate reads.
const maxSampledChunkCount = 256

// sampledChunk stands for representedBytes of listed chunks.
type sampledChunk struct {
	catalog.ListedChunk
	representedBytes int64
}

// sampleChunks selects the chunks at equal distances in their concatenated bytes, so it omits no large one. The
// selection stands for all bytes of chunks, and is all of them if they are few.
func sampleChunks(chunks []catalog.ListedChunk) (sample []sampledChunk) {
	var totalBytes, endOffset, representedEnd int64
	for _, listed := range chunks {
		totalBytes += listed.SizeBytes
	}
	stepBytes := totalBytes/maxSampledChunkCount + 1
	for index, listed := range chunks {
		endOffset += listed.SizeBytes
		if endOffset-representedEnd >= stepBytes || len(chunks) <= maxSampledChunkCount || index == len(chunks)-1 {
			sample = append(sample, sampledChunk{listed, endOffset - representedEnd})
			representedEnd = endOffset
		}
	}
	return sample
}

// estimateInheritedUsage adds the unflushed chunks below the usage table's firstKnown. It follows recoverRecentChunks.
func (t *term) estimateInheritedUsage() error {
	t.mutex.Lock()
	end := t.usage.firstKnown
	t.mutex.Unlock()
	var chunks []catalog.ListedChunk
	for from := t.getInheritedStart(); from < end; {
		page, err := t.bucket.listChunks(t.ctx, from)
		if err != nil {
			return err
		}
		if from = end; len(page) == listPageSize {
			from = page[len(page)-1].Sequence + 1
		}
		isKnown := func(listed catalog.ListedChunk) bool { return listed.Sequence >= end }
		chunks = append(chunks, slices.DeleteFunc(page, isKnown)...)
	}
	sample := sampleChunks(chunks)
	indexes := make([]*chunk.Index, len(sample))
	err := runParallel(t.ctx, len(sample), func(ctx context.Context, i int) (err error) {
		indexes[i], err = t.bucket.readOptionalIndex(ctx, sample[i].Sequence)
		return err
	})
	if err != nil || len(sample) == 0 {
		return err
	}
	t.mutex.Lock()
	for i, index := range slices.Backward(indexes) {
		if index == nil {
			continue
		}
		scale := float64(sample[i].representedBytes) / float64(max(sample[i].SizeBytes, 1))
		for _, section := range index.Sections {
			// Row counts stay exact: the leader takes their growth for new rows.
			section.Length, section.RowCount = int(min(float64(section.Length)*scale, math.MaxInt32)), 0
			t.usage.prependSection(index.Sequence, section)
		}
	}
	t.mutex.Unlock()
	t.pruneMemory()
	t.config.NotifyChange()
	return nil
}
