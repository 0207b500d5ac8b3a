package server

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 4 << 20
	// logWriteTimeout is how long a line waits for the output if no other one does. So a crash loses no line unless
	// the output is slow.
	logWriteTimeout = 10 * time.Millisecond
	logFlushTimeout = 2 * time.Second
)

// logQueue writes lines to an output that can block, such as a pipe whose reader has stalled. Callers log with their
// mutexes held. Above maxQueuedLogBytes, it drops lines, and states their number in their position.
type logQueue struct {
	output io.Writer

	mutex sync.Mutex
	// lines have not been passed to output yet. queuedBytes also counts those that output is writing.
	lines       [][]byte
	queuedBytes int
	// drained is nil while no goroutine writes, and is closed when it has finished.
	drained chan struct{}
	// gapLineCount counts the lines that were dropped since the last element of lines.
	gapLineCount, droppedLineCount uint64
}

// Write takes one line, and never fails.
func (q *logQueue) Write(line []byte) (int, error) {
	if drained := q.addLine(line); drained != nil {
		waitForClose(drained, logWriteTimeout)
	}
	return len(line), nil
}

// addLine returns nil unless the queue was empty.
func (q *logQueue) addLine(line []byte) (drained <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.gapLineCount > 0 || q.drained != nil && q.queuedBytes+len(line) > maxQueuedLogBytes {
		q.gapLineCount++
		q.droppedLineCount++
		return nil
	}
	q.lines, q.queuedBytes = append(q.lines, slices.Clone(line)), q.queuedBytes+len(line)
	if q.drained != nil {
		return nil
	}
	q.drained = make(chan struct{})
	go q.writeLines()
	return q.drained
}

func (q *logQueue) writeLines() {
	for lines := q.takeLines(); len(lines) > 0; lines = q.takeLines() {
		for _, line := range lines {
			_, _ = q.output.Write(line) // There is no other output for the error.
		}
	}
}

// takeLines requires that its previous result has been written.
func (q *logQueue) takeLines() (lines [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines, q.lines, q.queuedBytes = q.lines, nil, 0
	if q.gapLineCount > 0 {
		lines = append(lines, q.formatGap())
		q.gapLineCount = 0
	}
	for _, line := range lines {
		q.queuedBytes += len(line)
	}
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

func (q *logQueue) formatGap() []byte {
	var line bytes.Buffer
	slog.New(slog.NewJSONHandler(&line, nil)).
		Warn("dropped log lines, because standard error was blocked", "line_count", q.gapLineCount)
	return line.Bytes()
}

func (q *logQueue) getDroppedLineCount() uint64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.droppedLineCount
}

// flushLines returns when the queue is empty, or after logFlushTimeout.
func (q *logQueue) flushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		waitForClose(drained, logFlushTimeout)
	}
}

func waitForClose(channel <-chan struct{}, timeout time.Duration) {
	select {
	case <-channel:
	case <-time.After(timeout):
	}
}
