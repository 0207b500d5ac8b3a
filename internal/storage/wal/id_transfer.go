package wal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// In a handover, the successor copies its predecessor's request table while it writes its fence, so writes that may be
// resends wait for no read of the bucket. See journal/log/write-stalls.md.

const (
	requestIDBytes = len(chunk.RequestID{})
	// transferPartBytes is the size at which a RequestIDPart takes no further chunk.
	transferPartBytes = 256 << 10
	// transferPartTimeout bounds the wait for one part. It is below the wait for the lease of a paused predecessor.
	transferPartTimeout = leaseDuration
)

// TransferRequestIDs implements seguepb.LogServer. The stream can outlast the term.
func (s *Server) TransferRequestIDs(
	request *seguepb.FinishHandoverRequest, stream grpc.ServerStreamingServer[seguepb.RequestIDPart],
) error {
	term, err := s.findOfferingTerm(request)
	if err != nil {
		return err
	}
	if !syncutil.IsClosed(term.resendWindowComplete) {
		return newUnavailableError(request.GetLog(), "the term lacks request IDs of earlier terms")
	}
	term.mutex.Lock()
	start, chunks := term.requests.start, slices.Clone(term.requests.chunks)
	term.mutex.Unlock()
	for {
		part := &seguepb.RequestIDPart{StartSequence: start}
		for byteCount := 0; len(chunks) > 0 && byteCount < transferPartBytes; chunks = chunks[1:] {
			part.Chunks = append(part.Chunks, encodeChunkRequests(chunks[0], s.config.Clock()))
			// One more ID approximates the other fields.
			byteCount += (len(chunks[0].ids) + 1) * requestIDBytes
		}
		if err := stream.Send(part); err != nil || len(chunks) == 0 {
			return err
		}
	}
}

func encodeChunkRequests(requests chunkRequests, now time.Duration) *seguepb.RequestIDPart_Chunk {
	data := make([]byte, 0, len(requests.ids)*requestIDBytes)
	for _, id := range requests.ids {
		data = append(data, id[:]...)
	}
	ageMilliseconds := uint64((now - requests.addedAt).Milliseconds())
	return &seguepb.RequestIDPart_Chunk{Sequence: requests.sequence, AgeMs: ageMilliseconds, RequestIds: data}
}

func decodeChunkRequests(encoded *seguepb.RequestIDPart_Chunk, now time.Duration) (chunkRequests, error) {
	data := encoded.GetRequestIds()
	if len(data)%requestIDBytes != 0 {
		return chunkRequests{}, fmt.Errorf("the request IDs of chunk %d have %d bytes, expected a multiple of %d",
			encoded.GetSequence(), len(data), requestIDBytes)
	}
	ids := make([]chunk.RequestID, len(data)/requestIDBytes)
	for index := range ids {
		ids[index] = chunk.RequestID(data[index*requestIDBytes:])
	}
	return chunkRequests{encoded.GetSequence(), ids, now - time.Duration(encoded.GetAgeMs())*time.Millisecond}, nil
}

// receiveRequestTable returns the predecessor's complete table, which ends at previous.end, or nil.
func (t *term) receiveRequestTable(previous predecessor) *requestTable {
	if previous.handoverTerm == 0 {
		return nil
	}
	table, err := t.receiveChunkRequests(previous)
	if err != nil {
		// An owner of d58eb88 lacks the method.
		t.logger.Info("the previous owner has not transferred its request IDs", "error", err)
		return nil
	}
	table.indexChunks()
	return table
}

// receiveChunkRequests returns a table whose chunks are not indexed, so that the predecessor can exit sooner.
func (t *term) receiveChunkRequests(previous predecessor) (*requestTable, error) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	timer := time.AfterFunc(transferPartTimeout, cancel)
	defer timer.Stop()
	request := &seguepb.FinishHandoverRequest{Log: t.bucket.log, Term: previous.handoverTerm}
	stream, err := previous.client.TransferRequestIDs(ctx, request, grpc.MaxCallRecvMsgSize(MaxMessageBytes))
	if err != nil {
		return nil, err
	}
	table := &requestTable{start: previous.end}
	for ; ; timer.Reset(transferPartTimeout) {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return table, nil
		}
		if err != nil {
			return nil, err
		}
		table.start = part.GetStartSequence()
		for _, encoded := range part.GetChunks() {
			requests, err := decodeChunkRequests(encoded, t.config.Clock())
			if err != nil {
				return nil, err
			}
			table.chunks = append(table.chunks, requests)
		}
	}
}
