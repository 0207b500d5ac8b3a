package server

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestLogLineIsWrittenBeforeWriteReturns(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var output strings.Builder
		queue := &logQueue{output: &output}
		fmt.Fprintln(queue, "first")
		fmt.Fprintln(queue, "second")
		require.Equal(t, "first\nsecond\n", output.String())
	})
}

func TestBlockedLogOutputDelaysOneLineAndDropsTheExcess(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const lineBytes, excessCount = 1 << 10, 5
		reader, writer := io.Pipe()
		queue, startTime := &logQueue{output: writer}, time.Now()
		var expected strings.Builder
		for index := range maxQueuedLogBytes/lineBytes + excessCount {
			line := fmt.Sprintf("%0*d\n", lineBytes-1, index)
			fmt.Fprint(queue, line)
			if index < maxQueuedLogBytes/lineBytes {
				expected.WriteString(line)
			}
		}
		queue.flushLines()
		require.Equal(t, logWriteTimeout+logFlushTimeout, time.Since(startTime))
		require.EqualValues(t, excessCount, queue.getDroppedLineCount())

		go func() {
			queue.flushLines()
			fmt.Fprintln(queue, "last")
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		suffix, hasQueuedLines := strings.CutPrefix(string(output), expected.String())
		require.True(t, hasQueuedLines)
		require.Regexp(t, `^\{.*"dropped log lines.*"line_count":5\}\nlast\n$`, suffix)
	})
}
