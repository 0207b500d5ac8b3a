package wal

import (
	"context"
	"encoding"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/feature"
)

// A proxy has a connection to each owner, on which one frame asks for the read indexes of all its logs. No goroutine
// lies between a caller and the socket, which makes it several times cheaper than gRPC (journal/log/write-batching.md).

const (
	// redialDelay bounds the cost of an owner that is down, or lacks this protocol.
	redialDelay = time.Second
	// maxIndexBacklogBytes bounds the responses that a peer has not read.
	maxIndexBacklogBytes = 1 << 20
)

// FramedConnection is the part of framed.Conn that carries read indexes.
type FramedConnection interface {
	QueueFrame(message encoding.BinaryAppender) error
	Flush()
	ReceiveFrames() ([][]byte, error)
	WaitForBacklog(maxBytes int)
	Close()
}

type protoFrame struct{ proto.Message }

func (f protoFrame) AppendBinary(buffer []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, f.Message)
}

// indexCall is one request. The fields below done are valid after it is closed.
type indexCall struct {
	sentAt time.Duration
	done   chan struct{}
	logs   []uint32
	// ends has an element for each of logs, or is nil after a failure.
	ends []uint64
}

// indexChannel is a client's connection to one owner. It has at most one request in flight.
type indexChannel struct {
	client  *Client
	address string
	// ctx ends when the owner has no log left.
	ctx    context.Context
	cancel context.CancelFunc

	mutex sync.Mutex
	// connection is nil while isRunning is false, and during a dial or its backoff.
	connection FramedConnection
	isRunning  bool
	// The callers that have arrived since inFlight was sent wait for next.
	inFlight, next *indexCall
}

// TryReadIndexes sends one request to each owner of logs, and returns read indexes by log number, with 0 for a log
// whose owner has not answered. It returns nil if none has. It waits for a slow owner only until optionalTimeout,
// unless no other has answered either. Like ReadIndex, it updates the name cache.
func (c *Client) TryReadIndexes(ctx context.Context, logs []uint32, optionalTimeout time.Duration) (ends []uint64) {
	var channels []*indexChannel
	var calls []*indexCall
	for _, log := range logs {
		channel := c.getLog(log).route.Load().indexChannel
		if channel == nil || slices.Contains(channels, channel) {
			continue
		}
		channels = append(channels, channel)
		if call := channel.joinCall(); call != nil {
			calls = append(calls, call)
		}
	}
	for waited := time.Duration(0); waited < ownerHedgeDelay; waited += optionalTimeout {
		if ends != nil || len(calls) == 0 {
			break
		}
		deadline := time.Now().Add(optionalTimeout)
		calls = slices.DeleteFunc(calls, func(call *indexCall) bool {
			if !syncutil.IsClosed(call.done) {
				syncutil.SleepOrWake(ctx, time.Until(deadline), call.done)
			}
			isDone := syncutil.IsClosed(call.done)
			if isDone {
				ends = call.copyEnds(ends, logs)
			}
			return isDone
		})
	}
	return ends
}

// copyEnds sets the elements of ends for those of logs that have a result. It creates ends for the first one.
func (call *indexCall) copyEnds(ends []uint64, logs []uint32) []uint64 {
	for index, end := range call.ends {
		if end == 0 || !slices.Contains(logs, call.logs[index]) {
			continue
		}
		if ends == nil {
			ends = make([]uint64, slices.Max(logs)+1)
		}
		ends[call.logs[index]] = end
	}
	return ends
}

// findIndexChannel returns the channel that all routes to address share, or nil if there can be none.
func (c *Client) findIndexChannel(address string) *indexChannel {
	if address == "" || c.config.DialReadIndexes == nil {
		return nil
	}
	if logs := c.listLogsOfOwner(address); len(logs) > 0 {
		return c.getLog(logs[0]).route.Load().indexChannel
	}
	ctx, cancel := context.WithCancel(c.ctx)
	return &indexChannel{client: c, address: address, ctx: ctx, cancel: cancel}
}

func (c *Client) listLogsOfOwner(address string) (logs []uint32) {
	for log, state := range c.logs.Range {
		if state.(*logClient).route.Load().address == address {
			logs = append(logs, log.(uint32))
		}
	}
	return logs
}

// joinCall returns a call that is sent after it. It returns nil without a connection, or if the owner is silent.
func (i *indexChannel) joinCall() *indexCall {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isRunning {
		i.isRunning = true
		go i.runConnection()
	}
	if i.connection == nil || i.inFlight != nil && i.client.config.Clock()-i.inFlight.sentAt > ownerHedgeDelay {
		return nil
	}
	if i.next == nil {
		i.next = &indexCall{done: make(chan struct{})}
	}
	call := i.next
	if i.inFlight == nil {
		i.sendNextLocked()
	}
	return call
}

// sendNextLocked does not wait for the peer.
func (i *indexChannel) sendNextLocked() {
	i.inFlight, i.next = i.next, nil
	if i.inFlight == nil {
		return
	}
	i.inFlight.sentAt, i.inFlight.logs = i.client.config.Clock(), i.client.listLogsOfOwner(i.address)
	request := &seguepb.ReadIndexesRequest{Logs: i.inFlight.logs, KnownDirectory: i.client.getKnownDirectory()}
	if len(request.Logs) == 0 || i.connection.QueueFrame(protoFrame{request}) != nil {
		i.connection.Close()
	}
	i.connection.Flush()
}

func (i *indexChannel) runConnection() {
	connection, err := i.client.config.DialReadIndexes(i.ctx, i.address)
	if err == nil {
		stopClosing := context.AfterFunc(i.ctx, connection.Close)
		i.setConnection(connection)
		err = i.receiveResponses(connection)
		i.setConnection(nil)
		stopClosing()
		connection.Close()
	}
	i.client.config.Logger.Debug("no connection for read indexes", "owner", i.address, "error", err)
	if syncutil.Sleep(i.ctx, redialDelay) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.isRunning = false
	}
}

// setConnection fails the calls of the previous connection.
func (i *indexChannel) setConnection(connection FramedConnection) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, call := range []*indexCall{i.inFlight, i.next} {
		if call != nil {
			close(call.done)
		}
	}
	i.connection, i.inFlight, i.next = connection, nil, nil
}

func (i *indexChannel) receiveResponses(connection FramedConnection) error {
	for {
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			if err := i.finishCall(frame); err != nil {
				return err
			}
		}
	}
}

func (i *indexChannel) finishCall(frame []byte) error {
	response := &seguepb.ReadIndexes{}
	if err := proto.Unmarshal(frame, response); err != nil {
		return err
	}
	i.client.applyNames(response.Directory)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.inFlight == nil || len(response.EndSequences) != len(i.inFlight.logs) {
		return fmt.Errorf("a response with %d read indexes matches no request", len(response.EndSequences))
	}
	i.inFlight.ends = response.EndSequences
	close(i.inFlight.done)
	i.sendNextLocked()
	return nil
}

// ServeReadIndexes answers each ReadIndexesRequest of connection, until it fails.
func (s *Server) ServeReadIndexes(connection FramedConnection) error {
	for {
		connection.WaitForBacklog(maxIndexBacklogBytes)
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			response, err := s.getReadIndexes(frame)
			if err == nil {
				err = connection.QueueFrame(protoFrame{response})
			}
			if err != nil {
				return err
			}
		}
		connection.Flush()
	}
}

func (s *Server) getReadIndexes(frame []byte) (*seguepb.ReadIndexes, error) {
	request := &seguepb.ReadIndexesRequest{}
	if err := proto.Unmarshal(frame, request); err != nil {
		return nil, err
	}
	if err := feature.CheckKnown(request); err != nil {
		return nil, err
	}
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
