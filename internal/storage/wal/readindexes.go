package wal

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// ownerIndexes requests the read indexes of all logs of one owner. A result has them by log number.
type ownerIndexes = batcher[map[uint32]uint64]

// TryReadIndexes makes one call to each owner of logs, and returns read indexes by log number, with 0 for a log
// whose owner has not answered. It returns nil if none has. It waits for a slow owner only until optionalTimeout,
// unless no other has answered either. Like ReadIndex, it updates the name cache.
func (c *Client) TryReadIndexes(ctx context.Context, logs []uint32, optionalTimeout time.Duration) (ends []uint64) {
	var owners []*ownerIndexes
	var calls []*execution[map[uint32]uint64]
	for _, log := range logs {
		if owner := c.getLog(log).route.Load().ownerIndexes; owner != nil && !slices.Contains(owners, owner) {
			owners, calls = append(owners, owner), append(calls, owner.joinExecution())
		}
	}
	for waited := time.Duration(0); ends == nil && len(calls) > 0 && waited < ownerHedgeDelay; waited += optionalTimeout {
		deadline := time.Now().Add(optionalTimeout)
		calls = slices.DeleteFunc(calls, func(call *execution[map[uint32]uint64]) bool {
			syncutil.SleepOrWake(ctx, time.Until(deadline), call.done)
			if !syncutil.IsClosed(call.done) {
				return false
			}
			for _, log := range logs {
				if call.value[log] == 0 {
					continue
				}
				if ends == nil {
					ends = make([]uint64, slices.Max(logs)+1)
				}
				ends[log] = call.value[log]
			}
			return true
		})
	}
	return ends
}

// findOwnerIndexes returns the value that all routes to address share, or nil for an unassigned log.
func (c *Client) findOwnerIndexes(address string) *ownerIndexes {
	if address == "" {
		return nil
	}
	if logs := c.listLogsOfOwner(address); len(logs) > 0 {
		return c.getLog(logs[0]).route.Load().ownerIndexes
	}
	return &ownerIndexes{execute: func() (map[uint32]uint64, error) { return c.fetchOwnerIndexes(address) }}
}

func (c *Client) listLogsOfOwner(address string) (logs []uint32) {
	for log, state := range c.logs.Range {
		if state.(*logClient).route.Load().address == address {
			logs = append(logs, log.(uint32))
		}
	}
	return logs
}

func (c *Client) fetchOwnerIndexes(address string) (map[uint32]uint64, error) {
	owner, err := c.connectOwner(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, readIndexTimeout)
	defer cancel()
	request := &seguepb.ReadIndexesRequest{Logs: c.listLogsOfOwner(address), KnownDirectory: c.getKnownDirectory()}
	response, err := owner.GetReadIndexes(ctx, request)
	if err != nil || len(response.EndSequences) != len(request.Logs) {
		return nil, err
	}
	c.applyNames(response.Directory)
	ends := make(map[uint32]uint64, len(request.Logs))
	for index, log := range request.Logs {
		ends[log] = response.EndSequences[index]
	}
	return ends, nil
}

// GetReadIndexes implements seguepb.LogServer.
func (s *Server) GetReadIndexes(_ context.Context, request *seguepb.ReadIndexesRequest) (*seguepb.ReadIndexes, error) {
	response := &seguepb.ReadIndexes{EndSequences: make([]uint64, len(request.Logs))}
	for index, log := range request.Logs {
		term := s.findTerm(log)
		if term != nil && syncutil.IsClosed(term.established) && term.getDamagedSequence() == 0 {
			response.EndSequences[index], _ = term.getLeasedEnd()
		}
	}
	response.Directory = s.directory.findNewerNames(request.KnownDirectory)
	return response, nil
}
