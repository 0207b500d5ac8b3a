package objstore

import (
	"context"
	"io"
	"time"
)

const (
	// pacingBytes is the size of a download's part. Each request is a round trip to the leader, and waits in one
	// queue with those of the downloads.
	pacingBytes = 4 << 20
	// S3 fails a PUT with RequestTimeout after about 20 s without a byte, and the retry would restart at
	// byte 0. So a body that waits for its pacer sends keepaliveBytes of the requested bytes in each
	// keepaliveInterval. keepaliveBytes exceeds the write buffer of net/http.
	keepaliveInterval = 5 * time.Second
	keepaliveBytes    = 16 << 10
	// stallTimeout ends a paced PUT whose connection accepts no bytes. Its total duration has no bound.
	stallTimeout = 3 * responseTimeout
)

// pacedBody asks its pacer for each pacingBytes of a request body.
type pacedBody struct {
	ctx        context.Context
	pacer      Pacer
	stallTimer *time.Timer
	remaining  []byte
	// requestedBytes is the unsent part of the last request to the pacer.
	requestedBytes int
	// grant receives the pacer's result, and is nil once it has.
	grant chan error
}

// newPacedBody returns a body and the context of its request.
func newPacedBody(ctx context.Context, pacer Pacer, data []byte) (context.Context, io.Reader, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	body := &pacedBody{
		ctx:        ctx,
		pacer:      pacer,
		remaining:  data,
		stallTimer: time.AfterFunc(stallTimeout, func() { cancel(context.DeadlineExceeded) }),
	}
	return ctx, body, func() {
		body.stallTimer.Stop()
		cancel(nil)
	}
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	b.stallTimer.Reset(stallTimeout)
	if len(b.remaining) == 0 {
		return 0, io.EOF
	}
	if b.requestedBytes == 0 {
		grant, byteCount := make(chan error, 1), min(pacingBytes, len(b.remaining))
		b.grant, b.requestedBytes = grant, byteCount
		go func() { grant <- b.pacer(b.ctx, byteCount) }()
	}
	maxBytes := b.requestedBytes
	if b.grant != nil {
		select {
		case err := <-b.grant:
			if err != nil {
				return 0, err
			}
			b.grant = nil
		case <-time.After(keepaliveInterval):
			maxBytes = min(maxBytes, keepaliveBytes)
		}
	}
	byteCount := copy(buffer, b.remaining[:maxBytes])
	b.remaining, b.requestedBytes = b.remaining[byteCount:], b.requestedBytes-byteCount
	return byteCount, nil
}
