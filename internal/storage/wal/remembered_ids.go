package wal

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// GetRequestIDs implements seguepb.LogServer.
func (s *Server) GetRequestIDs(ctx context.Context, request *seguepb.LogRange) (*seguepb.GetRequestIDsResponse, error) {
	log, from, end := request.GetLog(), request.GetFromSequence(), request.GetEndSequence()
	if from >= end || end-from > maxArchiveChunkCount {
		return nil, status.Errorf(
			codes.InvalidArgument,
			"[%d, %d) must have 1 to %d chunks",
			from,
			end,
			maxArchiveChunkCount,
		)
	}
	term, err := s.waitForTerm(ctx, log, getEstablishedStage)
	if err != nil {
		return nil, err
	}
	syncutil.SleepOrWake(ctx, recoveryWaitTimeout, term.resendWindowLoaded)
	if !syncutil.IsClosed(term.resendWindowLoaded) || end > term.getEnd() {
		return nil, newUnavailableError(log, fmt.Sprintf("the request IDs below sequence %d are not loaded", end))
	}
	archive := &chunk.RequestArchive{Log: log, FirstSequence: from, RequestIDs: make([][]chunk.RequestID, end-from)}
	term.mutex.Lock()
	if index, _ := slices.BinarySearch(term.lostSequences, from); index < len(term.lostSequences) {
		// An archive cannot state that it is incomplete, so the chunk must stay while its requests can be resent.
		if sequence := term.lostSequences[index]; sequence < end {
			term.mutex.Unlock()
			return nil, newUnavailableError(log, fmt.Sprintf("the request IDs of chunk %d are lost", sequence))
		}
	}
	for _, requests := range term.requests.chunks {
		// A recovery can add a sequence twice, once without IDs.
		if requests.sequence >= from && requests.sequence < end && len(requests.ids) > 0 {
			archive.RequestIDs[requests.sequence-from] = requests.ids
		}
	}
	term.mutex.Unlock()
	return &seguepb.GetRequestIDsResponse{Archive: chunk.EncodeRequestArchive(archive)}, nil
}

// AddRememberedIDs replaces each entry of archive for which the owner has request IDs in memory.
func (c *Client) AddRememberedIDs(ctx context.Context, archive *chunk.RequestArchive) error {
	state, from := c.getLog(archive.Log), archive.FirstSequence
	request := &seguepb.LogRange{
		Log:          archive.Log,
		FromSequence: from,
		EndSequence:  from + uint64(len(archive.RequestIDs)),
	}
	response, err := callOwner(ctx, state, state.route.Load(), controlTimeout, seguepb.LogClient.GetRequestIDs, request)
	if err != nil {
		return err
	}
	remembered, err := chunk.DecodeRequestArchive(response.GetArchive())
	if err != nil {
		return err
	}
	if len(remembered.RequestIDs) != len(archive.RequestIDs) {
		return fmt.Errorf(
			"the owner returned %d chunks, expected %d",
			len(remembered.RequestIDs),
			len(archive.RequestIDs),
		)
	}
	for offset, ids := range remembered.RequestIDs {
		if len(ids) > 0 {
			archive.RequestIDs[offset] = ids
		}
	}
	return nil
}
