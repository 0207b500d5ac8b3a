package proxy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// admitUntilRefusal returns the reads of class that reader admits. They end with the test.
func admitUntilRefusal(t *testing.T, reader *reader, class readClass) (readCount int) {
	t.Helper()
	collection := reader.router.table.Load().byID[1].collection
	for ; ; readCount++ {
		plan := &readPlan{isCount: true, class: class}
		admitted, err := reader.admitRead(collection, plan, &reader.metrics.count, time.Time{})
		if err != nil {
			require.ErrorIs(t, err, errReadOverload)
			return readCount
		}
		t.Cleanup(func() { admitted.finishRead(context.Canceled, nil) })
	}
}

func TestBoundedReadsThatFillTheShareRefuseNoReadOfAnotherClass(t *testing.T) {
	const capacity = 1024
	collection := makeCollection(startNodes(t, 1))
	collection.Collection.Shards[0].Log = 1
	reader := newTestReader(t, Config{MaxConcurrentReads: capacity}, collection)
	t.Cleanup(func() {
		target := reader.router.table.Load().byID[1]
		assert.Zero(t, reader.inFlight.GetUsed())
		assert.Zero(t, target.readWeight.Load())
		for class := range target.queues {
			assert.Zero(t, target.queues[class].weight.Load(), "class %d", class)
		}
	})
	require.Equal(t, capacity*3/4, admitUntilRefusal(t, reader, lightRead))

	search := makeSearch(0, 5, 1)
	_, err := reader.Search(t.Context(), collection, search)
	require.ErrorIs(t, err, errReadOverload)
	search.Strong = true
	_, err = reader.Search(t.Context(), collection, search)
	require.NoError(t, err)

	assert.Positive(t, admitUntilRefusal(t, reader, heavyRead))
	assert.Positive(t, admitUntilRefusal(t, reader, strongRead))
	assert.Less(t, reader.inFlight.GetUsed(), int64(capacity*13/16), "other collections keep most of their quarter")
}
