package wal

import (
	"context"
	"crypto/rand"
	"errors"
	"math"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
)

func makeUniqueKeyHashes(rowCount int) []byte {
	hashes := make([]byte, min(max(rowCount, 0), 2*schema.MaxChunkRows)*keyHashBytes)
	_, _ = rand.Read(hashes)
	return hashes
}

// Append logs records of one collection under keys that no other request has.
func (c *Client) Append(ctx context.Context, log uint32, records []Record) (sequence uint64, err error) {
	request, rowCount := &Request{Log: log, ID: NewRequestID(), Records: records}, 0
	for _, record := range records {
		request.CollectionID, rowCount = record.CollectionID, rowCount+record.RowCount
	}
	request.KeyHashes = makeUniqueKeyHashes(rowCount)
	// Only a takeover causes a conflict.
	for range 20 {
		if err = c.AcquireToken(ctx, request); err == nil {
			sequence, err = c.AppendIf(ctx, request)
		}
		if !errors.Is(err, ErrConflict) {
			break
		}
	}
	return sequence, err
}

// Append runs one attempt with unique keys, and a token that is valid throughout the owner's term.
func (o *testOwner) Append(ctx context.Context, attempt *seguepb.AppendRequest) (*seguepb.AppendResponse, error) {
	request, rowCount := &seguepb.AppendIfRequest{Append: attempt, Token: &seguepb.AppendToken{}}, 0
	if term := o.findTerm(attempt.GetLog()); term != nil {
		request.Token = &seguepb.AppendToken{Term: term.nonce, AdmittedCount: math.MaxUint64}
	}
	for _, record := range attempt.GetRecords() {
		request.CollectionId, rowCount = record.GetCollectionId(), rowCount+int(record.GetRowCount())
	}
	request.KeyHashes = makeUniqueKeyHashes(rowCount)
	return o.AppendIf(ctx, request)
}

// appendMixedChunk logs one chunk with rows of two collections, as concurrent requests do.
func (o *testOwner) appendMixedChunk(id chunk.RequestID) (sequence uint64) {
	term := o.findTerm(testLog)
	request := &Request{
		Log: testLog, ID: id, CollectionID: testCollection, token: term.getStatus().GetToken(),
		Records: []Record{
			{testCollection, fullRange, 2, 1, []byte("saved")}, {testCollection + 1, fullRange, 3, 1, []byte("lost")},
		},
	}
	message := request.encodeMessage()
	message.Append.SeenSequence = term.getEnd()
	response, err := term.appendRecords(
		o.cluster.ctx,
		&appendAttempt{AppendIfRequest: message},
		getRecordsSize(message.Append.Records),
	)
	require.NoError(o.cluster, err)
	require.Equal(o.cluster, seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED, response.GetOutcome())
	return response.GetSequence()
}
