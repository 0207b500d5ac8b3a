package chunk

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRecordsWithOverlappingRangesKeepTheirOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	// A shard, its children, and the children of one of them.
	ranges := []*seguepb.HashRange{{End: 4}, {End: 2}, {Start: 2, End: 4}, {End: 1}, {Start: 1, End: 2}}
	for range 200 {
		records := make([]*seguepb.LogRecord, 1+random.IntN(20))
		for index := range records {
			records[index] = &seguepb.LogRecord{
				CollectionId: random.Uint64N(2), Range: ranges[random.IntN(len(ranges))],
				RowCount: 1, Version: 1, Data: []byte{byte(index + 1)},
			}
		}
		object, _ := EncodeData(testIdentity, nil, records)
		_, decoded, err := Decode(object)
		require.NoError(t, err)
		require.Len(t, decoded, len(records))
		var lastNumbers [2][4]byte
		for _, record := range decoded {
			for hash := record.Range.Start; hash < record.Range.End; hash++ {
				require.Greater(t, record.Data[0], lastNumbers[record.CollectionId][hash], "records with hash %d", hash)
				lastNumbers[record.CollectionId][hash] = record.Data[0]
			}
		}

		// An owner restores a lost chunk from its records in position order.
		restored, _ := EncodeData(testIdentity, nil, decoded)
		require.Equal(t, object, restored)
	}
}
