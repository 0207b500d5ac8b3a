package wal

import (
	"fmt"
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestKnownBugPendingRecordsHaveNoLimitPerNode(t *testing.T) {
	const subscriberCount = 1024
	// The records share their data, so the test does not allocate the 32 GiB that they represent.
	data, hashRange := make([]byte, maxSubscriberBytes), &seguepb.HashRange{End: schema.HashSpace}
	batch := &seguepb.LogBatch{FromSequence: 1, EndSequence: 2}
	var source feed
	for collectionID := range uint64(subscriberCount) {
		selector := &seguepb.LogSelector{CollectionId: collectionID, Range: hashRange}
		source.subscribers = append(source.subscribers, &subscriber{selector: selector})
		record := &seguepb.LogRecord{CollectionId: collectionID, Range: hashRange, Data: data}
		batch.Records = append(batch.Records, record)
	}
	source.distributeBatch(source.subscribers, batch)
	pendingBytes := 0
	for _, consumer := range source.subscribers {
		pendingBytes += consumer.pending.byteCount
	}
	var violation error
	if pendingBytes >= subscriberCount*len(data) {
		violation = fmt.Errorf("all %d MiB of records wait in memory for %d shards", pendingBytes>>20, subscriberCount)
	}
	knownbug.ExpectFailure(t, "BUG-302", violation)
}
