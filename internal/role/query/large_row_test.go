package query

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
)

func TestRowAboveTheResultLimitIsReadableAlone(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies a row of 100 MiB")
	}
	runWithFixture(t, func(f *fixture) {
		field := &seguepb.Field{Id: 101, Name: "parts", Type: schema.TypeArray, ElementType: schema.TypeString}
		f.collection.Schema.Fields = append(f.collection.Schema.Fields, field)
		appendRow := func(key int64, value string) {
			rows := schema.NewBatch(f.collection.GetSchema())
			rows[0].AppendInt64(key)
			rows[1].Append([]byte(value))
			f.appendMutation(record.Mutation{Operation: record.Insert, Rows: rows})
		}
		value := `["` + strings.Repeat(`\u0001`, executor.MaxResponseBytes/6+1) + `"]`
		appendRow(1, value)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		query := &seguepb.ReadRequest{CollectionId: collectionID, ShardIds: []uint32{0}, OutputFieldIds: []uint32{101}}
		response := f.sendRequests(query)
		require.Empty(f.t, response.GetErrorMessage())
		require.Equal(f.t, len(value), len(response.GetColumns()[1].GetData()))

		appendRow(2, "[]")
		time.Sleep(2 * time.Second)
		// Proxies recognize this text.
		require.Contains(f.t, f.sendRequests(query).GetErrorMessage(), "2 rows exceeds the limit of")
	})
}
