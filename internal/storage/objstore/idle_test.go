package objstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

const slowObjectBytes, slowPartBytes = 64 << 10, 1 << 10

// serveSlowly answers one request, and waits for interval before each slowPartBytes of the object.
func serveSlowly(connection net.Conn, interval time.Duration) {
	defer connection.Close()
	request, err := http.ReadRequest(bufio.NewReaderSize(connection, slowPartBytes))
	if err != nil {
		return
	}
	const header = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"a\"\r\nContent-Length: %d\r\n\r\n"
	transferPart := func() error { _, err := io.CopyN(io.Discard, request.Body, slowPartBytes); return err }
	if request.Method == http.MethodGet {
		fmt.Fprintf(connection, header, slowObjectBytes)
		transferPart = func() error { _, err := connection.Write(make([]byte, slowPartBytes)); return err }
	} else {
		defer fmt.Fprintf(connection, header, 0)
	}
	for count := 0; count < slowObjectBytes/slowPartBytes && err == nil; count++ {
		time.Sleep(interval)
		err = transferPart()
	}
}

func TestIdleTimeoutEndsOnlyATransferWithoutProgress(t *testing.T) {
	for interval, isStalled := range map[time.Duration]bool{1500 * time.Millisecond: false, time.Hour: true} {
		bubble.RunTest(t, func(t *testing.T) {
			var servers sync.WaitGroup
			defer servers.Wait()
			store, err := NewS3(S3Config{
				Endpoint:    "http://127.0.0.1",
				Bucket:      "bucket",
				AccessKey:   "a",
				SecretKey:   "b",
				IdleTimeout: time.Minute,
				Dial: func(context.Context, string, string) (net.Conn, error) {
					client, server := net.Pipe()
					servers.Go(func() { serveSlowly(server, interval) })
					return client, nil
				},
			})
			require.NoError(t, err)
			_, putError := store.Put(t.Context(), "key", make([]byte, slowObjectBytes), PutOptions{})
			_, rangeError := store.GetRange(t.Context(), "key", 0, make([]byte, slowObjectBytes))
			_, _, getError := store.Get(t.Context(), "key")
			for _, err := range []error{putError, rangeError, getError} {
				require.Equal(t, isStalled, err != nil, "%v", err)
			}
		})
	}
}
