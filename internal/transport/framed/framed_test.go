package framed

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/transport/clusterid"
	"github.com/segue-db/segue/internal/transport/security"
)

type rawFrame []byte

func (f rawFrame) AppendBinary(buffer []byte) ([]byte, error) { return append(buffer, f...), nil }

type protoFrame struct{ message proto.Message }

func (f protoFrame) AppendBinary(buffer []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, f.message)
}

func echoFrames(_ context.Context, connection *Conn) error {
	for {
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			if err := connection.QueueFrame(rawFrame(frame)); err != nil {
				return err
			}
		}
		connection.Flush()
	}
}

func startServer(t *testing.T, policy *security.Policy, handle Handler) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	others := Serve(listener, Reads, policy, nil, 0, "", slog.New(slog.DiscardHandler), handle)
	t.Cleanup(func() { _ = others.Close() })
	return others
}

func dialServer(t *testing.T, policy *security.Policy, server net.Listener) *Conn {
	connection, err := Dialer{Security: policy}.Dial(t.Context(), server.Addr().String())
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func newPolicy(t *testing.T, token string, files security.TLSFiles) *security.Policy {
	policy, err := security.NewPolicy(security.Config{NodeTokens: []string{token}, NodeTLS: files})
	require.NoError(t, err)
	return policy
}

func generateCertificates(t *testing.T) security.TLSFiles {
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	return files
}

const nodeToken = "0123456789abcdef0123456789abcdef"

func TestFramesOfConcurrentSendersArriveWholeAndInOrder(t *testing.T) {
	const senderCount, frameCount = 4, 200
	for _, policy := range []*security.Policy{nil, newPolicy(t, nodeToken, generateCertificates(t))} {
		connection := dialServer(t, policy, startServer(t, policy, echoFrames))
		var senders sync.WaitGroup
		for sender := range uint32(senderCount) {
			senders.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(sender)))
				for index := range uint32(frameCount) {
					data := bytes.Repeat([]byte{byte(index)}, 1+random.IntN(1<<random.IntN(21)))
					assert.NoError(
						t,
						connection.QueueFrame(
							protoFrame{&seguepb.ColumnData{FieldId: sender, Width: index, Data: data}},
						),
					)
					connection.Flush()
				}
			})
		}
		var nextIndexes [senderCount]uint32
		for remaining := senderCount * frameCount; remaining > 0; {
			frames, err := connection.ReceiveFrames()
			require.NoError(t, err)
			for _, frame := range frames {
				message := &seguepb.ColumnData{}
				require.NoError(t, proto.Unmarshal(frame, message))
				require.Equal(t, nextIndexes[message.FieldId], message.Width)
				require.Equal(t, len(message.Data), bytes.Count(message.Data, []byte{byte(message.Width)}))
				nextIndexes[message.FieldId]++
				remaining--
			}
		}
		senders.Wait()
	}
}

func TestFlushDoesNotWaitForAPeerThatStoppedReading(t *testing.T) {
	resume := make(chan struct{})
	connection := dialServer(t, nil, startServer(t, nil, func(ctx context.Context, connection *Conn) error {
		<-resume
		return echoFrames(ctx, connection)
	}))
	for connection.GetBacklogBytes() < 8<<20 {
		require.NoError(t, connection.QueueFrame(protoFrame{&seguepb.ColumnData{Data: make([]byte, 1<<20)}}))
		connection.Flush()
	}
	close(resume)
	connection.WaitForBacklog(0)
	assert.Zero(t, connection.GetBacklogBytes())
}

func TestConnectionNeedsTheNodeTokenAndACertificateOfTheAuthority(t *testing.T) {
	files, foreignFiles := generateCertificates(t), generateCertificates(t)
	foreignFiles.CAFile = files.CAFile
	server := startServer(t, newPolicy(t, nodeToken, files), func(context.Context, *Conn) error {
		t.Error("the handler got a connection")
		return nil
	})
	for name, policy := range map[string]*security.Policy{
		"another token":     newPolicy(t, "x"+nodeToken, files),
		"another authority": newPolicy(t, nodeToken, foreignFiles),
		"plaintext":         newPolicy(t, nodeToken, security.TLSFiles{}),
	} {
		_, err := Dialer{Security: policy}.Dial(t.Context(), server.Addr().String())
		assert.Error(t, err, name)
	}
	plaintextServer := startServer(t, newPolicy(t, nodeToken, security.TLSFiles{}), echoFrames)
	_, err := Dialer{}.Dial(t.Context(), plaintextServer.Addr().String())
	assert.ErrorIs(t, err, ErrRefused)
}

func TestConnectionOfAnotherClusterIsRefused(t *testing.T) {
	var production, staging clusterid.Identity
	production.AddEtcd("production", "first")
	staging.AddEtcd("staging", "second")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer Serve(listener, Reads, nil, &production, 0, "", slog.New(slog.DiscardHandler), echoFrames).Close()
	_, err = Dialer{Cluster: &staging}.Dial(t.Context(), listener.Addr().String())
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "the caller is in cluster staging")
	_, err = Dialer{}.Dial(t.Context(), listener.Addr().String())
	require.ErrorContains(t, err, "the caller names no cluster")
	connection, err := Dialer{Cluster: &production}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	connection.Close()
}

func TestOtherProtocolsKeepTheirFirstByteAndCloseEndsFramedConnections(t *testing.T) {
	server := startServer(t, nil, echoFrames)
	client, err := net.Dial("tcp", server.Addr().String())
	require.NoError(t, err)
	_, err = io.WriteString(client, "PRI")
	require.NoError(t, err)
	require.NoError(t, client.Close())
	accepted, err := server.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	assert.Equal(t, "PRI", string(received))

	connection := dialServer(t, nil, server)
	require.NoError(t, server.Close())
	_, err = connection.ReceiveFrames()
	assert.Error(t, err)
}

func TestSilentPeerIsDisconnected(t *testing.T) {
	connection := dialServer(t, nil, startServer(t, nil, echoFrames))
	for range maxSilentIntervals {
		require.True(t, connection.sendKeepalive())
	}
	require.False(t, connection.sendKeepalive())
	_, err := connection.ReceiveFrames()
	assert.ErrorIs(t, err, net.ErrClosed)
}

func FuzzReceiver(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 7, 0, 0, 0, 0, 2, 0, 0, 0, 8})
	f.Add([]byte{0, 0, 0, 15, 1})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		var r receiver
		stream, rest := iotest.HalfReader(bytes.NewReader(data)), data
		for r.fillBuffer(stream) == nil {
			require.LessOrEqual(t, len(r.buffer), max(minBufferBytes, 2*len(data)))
			frames, err := r.takeFrames()
			if err != nil {
				require.ErrorIs(t, err, ErrFrameTooLarge)
				return
			}
			for _, frame := range frames {
				for binary.LittleEndian.Uint32(rest) == 0 {
					rest = rest[headerBytes:]
				}
				require.Equal(t, rest[headerBytes:][:binary.LittleEndian.Uint32(rest)], frame)
				rest = rest[headerBytes+len(frame):]
			}
		}
	})
}
