package rawsocket

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// polledPair is a connection whose server counts its input.
type polledPair struct {
	poller        Poller
	client        net.Conn
	server        *Conn
	receivedBytes atomic.Int64
	isExpected    atomic.Bool
	result        chan error
}

// connectPolledPair returns once the server's socket is polled and empty.
func connectPolledPair(t *testing.T) *polledPair {
	if runtime.GOOS != "linux" {
		t.Skip("sockets are polled only on Linux")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	p := &polledPair{result: make(chan error, 1)}
	p.client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.client.Close() })
	accepted, err := WrapListener(listener).Accept()
	require.NoError(t, err)
	p.server = accepted.(*Conn)
	p.poller.SetEnabled(true)
	p.isExpected.Store(true)
	go p.server.Serve(&p.poller, p.isExpected.Load, func() {
		for buffer := make([]byte, 1000); ; {
			byteCount, err := p.server.Read(buffer)
			p.receivedBytes.Add(int64(byteCount))
			if err != nil {
				p.result <- err
				return
			}
		}
	})
	for len(p.poller.listReaders()) == 0 {
		p.sendBytes(t, 1)
		for p.receivedBytes.Load() == 0 {
			// An earlier event can have started the polling just before the byte was sent, which then causes no read.
			if readers := p.poller.listReaders(); len(readers) > 0 && p.receivedBytes.Load() == 0 {
				readers[0].stopPolling()
			}
			runtime.Gosched()
		}
		// The reader holds this mutex until it has decided whether it is polled.
		reader := p.server.reader.Load()
		reader.mutex.Lock()
		p.receivedBytes.Store(0)
		reader.mutex.Unlock()
	}
	return p
}

func (p *polledPair) sendBytes(t *testing.T, byteCount int) {
	_, err := p.client.Write(make([]byte, byteCount))
	require.NoError(t, err)
}

// sendUnreadBytes sends until some input causes no read, since an earlier event can still be pending.
func (p *polledPair) sendUnreadBytes(t *testing.T) (sentBytes int64) {
	for p.receivedBytes.Load() == sentBytes {
		require.Less(t, sentBytes, int64(maxPolledBytes), "each input has caused a read")
		p.sendBytes(t, 1500)
		sentBytes += 1500
		time.Sleep(20 * time.Millisecond)
	}
	return sentBytes
}

func (p *polledPair) waitForBytes(t *testing.T, expected int64) {
	require.Eventually(t, func() bool { return p.receivedBytes.Load() == expected }, 30*time.Second, time.Millisecond)
}

func TestSmallInputOfAPolledSocketWaitsForPollOrForTheEndOfPolling(t *testing.T) {
	for name, read := range map[string]func(*Poller){"poll": (*Poller).Poll, "end": func(p *Poller) { p.SetEnabled(false) }} {
		t.Run(name, func(t *testing.T) {
			p := connectPolledPair(t)
			sentBytes := p.sendUnreadBytes(t)
			read(&p.poller)
			p.waitForBytes(t, sentBytes)
		})
	}
}

func TestExpectedInputThatIsLateForThePollIsReadAsItArrives(t *testing.T) {
	p := connectPolledPair(t)
	p.poller.Poll()
	p.sendBytes(t, 1)
	p.waitForBytes(t, 1)
}

func TestIdleSocketIsNoLongerPolled(t *testing.T) {
	p := connectPolledPair(t)
	require.Eventually(t, func() bool {
		p.poller.Poll()
		return len(p.poller.listReaders()) == 0
	}, 30*time.Second, time.Millisecond)
	p.sendBytes(t, 1)
	p.waitForBytes(t, 1)
}

func TestLargeInputAndTheEndOfAPolledSocketNeedNoPoll(t *testing.T) {
	p := connectPolledPair(t)
	p.sendBytes(t, 8<<20)
	require.NoError(t, p.client.Close())
	assert.ErrorIs(t, <-p.result, io.EOF)
	assert.EqualValues(t, 8<<20, p.receivedBytes.Load())

	p = connectPolledPair(t)
	require.NoError(t, p.server.Close())
	assert.ErrorIs(t, <-p.result, net.ErrClosed)
	assert.Empty(t, p.poller.listReaders())
}

func TestTimerKeepsTheEarliestDeadline(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	for range 3 {
		deadline := time.Now().Add(time.Millisecond)
		for _, requested := range []time.Time{deadline.Add(time.Hour), deadline, deadline.Add(time.Hour)} {
			timer.WakeBy(requested)
		}
		require.True(t, timer.Wait())
		assert.False(t, time.Now().Before(deadline))
	}
	timer.Close()
	assert.False(t, timer.Wait())
}
