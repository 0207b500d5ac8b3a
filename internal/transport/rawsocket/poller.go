package rawsocket

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxPolledBytes is the input of one socket that waits for a Poll, and that one Poll reads. A socket with more
	// is read by its own goroutine.
	maxPolledBytes = 32 << 10
	// maxPolledGap is the longest time between two inputs of a socket that is worth polling.
	maxPolledGap = 20 * time.Millisecond
)

// Poller lets one goroutine read many busy sockets at times of its choice, so that their packets wake no thread.
// It suppresses the wakeups with SO_RCVLOWAT, which a read that does not wait ignores. Every other socket is read by
// its own goroutine as its data arrives (journal/protocol/public-transport.md). The zero value is disabled.
type Poller struct {
	isEnabled atomic.Bool

	mutex sync.Mutex
	// readers has the polled sockets. It is replaced at each change.
	readers atomic.Pointer[[]*coroutineReader]
}

// coroutineReader runs the reading function of a connection as a coroutine, which yields instead of waiting for input.
type coroutineReader struct {
	poller     *Poller
	isExpected func() bool

	// mutex is held while the coroutine runs, and guards the other fields.
	mutex      sync.Mutex
	descriptor uintptr
	next       func() (struct{}, bool)
	yield      func(struct{}) bool
	isFinished bool
	// isWatched marks a polled socket whose wakeups are enabled.
	isPolled, isWatched bool
	// err is set once the connection is closed.
	err                 error
	wakeTime, inputTime time.Time
	// isInPoll is set if Poll has resumed the coroutine. readBytes counts the input since it was resumed.
	isInPoll  bool
	readBytes int
	isDrained bool
}

// Serve calls readInput, and closes c when that returns. readInput can run on the goroutine of Poll, so it must
// wait for nothing but c.Read. Poll skips c while isExpected, which may be nil, returns false.
func (c *Conn) Serve(p *Poller, isExpected func() bool, readInput func()) {
	r := &coroutineReader{poller: p, isExpected: isExpected, err: net.ErrClosed}
	r.next, _ = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		readInput()
		_ = c.Close()
	})
	c.reader.Store(r)
	// Control keeps the descriptor from being reused.
	err := c.raw.Control(func(descriptor uintptr) {
		r.descriptor, r.err = descriptor, nil
		err := c.raw.Read(func(uintptr) bool { return r.resumeForEvent() })
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.err = cmp.Or(err, net.ErrClosed)
		r.setPolled(false)
		r.resume(time.Now(), false)
	})
	if err != nil {
		r.resume(time.Now(), false)
	}
}

// SetEnabled starts or ends polling. While it is enabled, the caller must call Poll at short intervals.
func (p *Poller) SetEnabled(isEnabled bool) {
	if p.isEnabled.Swap(isEnabled) == isEnabled || isEnabled {
		return
	}
	p.mutex.Lock()
	readers := p.listReaders()
	p.mutex.Unlock()
	for _, r := range readers {
		go r.stopPolling()
	}
}

// Poll reads the polled sockets. A socket whose isExpected still returns true is then also read as its data arrives,
// until that changes, so late input is not delayed further.
func (p *Poller) Poll() {
	now := time.Now()
	for _, r := range p.listReaders() {
		// The holder of the mutex reads until the socket is empty.
		if !r.mutex.TryLock() {
			continue
		}
		r.readBytes = 0
		if r.isExpected == nil || r.isExpected() {
			r.resume(now, true)
			r.setWatched(r.isExpected != nil && r.isExpected())
		}
		if r.readBytes >= maxPolledBytes || now.Sub(r.inputTime) > maxPolledGap {
			go r.stopPolling()
		}
		r.mutex.Unlock()
	}
}

func (p *Poller) listReaders() []*coroutineReader {
	if readers := p.readers.Load(); readers != nil {
		return *readers
	}
	return nil
}

func (r *coroutineReader) resume(now time.Time, isInPoll bool) {
	r.wakeTime, r.isInPoll, r.readBytes, r.isDrained = now, isInPoll, 0, false
	_, isRunning := r.next()
	r.isFinished = !isRunning
	if r.readBytes > 0 {
		r.inputTime = now
	}
}

func (r *coroutineReader) resumeForEvent() (isFinished bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, previousInputTime := time.Now(), r.inputTime
	r.resume(now, false)
	if r.poller.isEnabled.Load() && now.Sub(previousInputTime) < maxPolledGap && r.readBytes < maxPolledBytes {
		r.setPolled(true)
	}
	if r.isWatched && !r.isExpected() {
		r.setWatched(false)
	}
	return r.isFinished
}

// stopPolling also reads the input that has arrived without a wakeup.
func (r *coroutineReader) stopPolling() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setPolled(false)
	r.resume(time.Now(), false)
}

func (r *coroutineReader) setPolled(isPolled bool) {
	if r.isPolled == isPolled {
		return
	}
	p := r.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readers := slices.Clone(p.listReaders())
	if !isPolled {
		// It has succeeded on this descriptor before.
		_ = setWakeupBytes(r.descriptor, 1)
		readers = slices.DeleteFunc(readers, func(other *coroutineReader) bool { return other == r })
	} else if p.isEnabled.Load() && setWakeupBytes(r.descriptor, maxPolledBytes) == nil {
		readers = append(readers, r)
	} else {
		return
	}
	r.isPolled, r.isWatched = isPolled, false
	p.readers.Store(&readers)
}

func (r *coroutineReader) setWatched(isWatched bool) {
	if !r.isPolled || r.isWatched == isWatched {
		return
	}
	r.isWatched = isWatched
	// Both calls have succeeded on this descriptor before.
	if isWatched {
		_ = setWakeupBytes(r.descriptor, 1)
	} else {
		_ = setWakeupBytes(r.descriptor, maxPolledBytes)
	}
}

func (r *coroutineReader) read(buffer []byte) (int, error) {
	for r.err == nil {
		if r.isDrained {
			r.yield(struct{}{})
			continue
		}
		byteCount, err := readSocket(r.descriptor, buffer)
		switch {
		case errors.Is(err, syscall.EAGAIN):
			r.isDrained = true
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case byteCount == 0:
			return 0, io.EOF
		default:
			// After an event, only EAGAIN proves that the next input, or its end, causes another event.
			r.readBytes += byteCount
			r.isDrained = r.isInPoll && (byteCount < len(buffer) || r.readBytes >= maxPolledBytes)
			return byteCount, nil
		}
	}
	return 0, r.err
}

// GetWakeTime returns the time since which the caller's thread has been reading sockets without waiting. Only the
// readInput of Serve may call it.
func (c *Conn) GetWakeTime() time.Time { return c.reader.Load().wakeTime }
