package shard_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/wal"
)

func TestApplyRefusesUnflushedKeysAboveTheColumnLimit(t *testing.T) {
	const keyBytes = 1 << 15
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_STRING)
	replica, sequence := c.loadLatest(wholeRange), c.getEndSequence()
	keys := schema.NewBatch(c.schema)[:1]
	keys[0].Append(bytes.Repeat([]byte("k"), keyBytes))
	data, err := testCodecs.Records[1].Encode(c.schema, record.Mutation{Operation: record.Delete, Rows: keys})
	require.NoError(t, err)
	// The entries share their data, and so do their decoded forms.
	entry := wal.Entry{Position: schema.MakePosition(sequence, 0), RowCount: 1, Version: 2, Data: data}
	entries := slices.Repeat([]wal.Entry{entry}, 2<<30/keyBytes+1)

	err = replica.Apply(wal.Batch{Entries: entries, EndSequence: sequence + 1})
	require.ErrorContains(t, err, "the limit until the next flush")
	require.Equal(t, sequence, replica.GetEndSequence())
}
