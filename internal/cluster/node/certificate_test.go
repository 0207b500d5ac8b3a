package node

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/security"
)

// startTLSPeer serves an internal port with a certificate of a new CA.
func startTLSPeer(t *testing.T) (policy *security.Policy, address string) {
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	policy, err = security.NewPolicy(security.Config{NodeTLS: files})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(policy.GetNodeServerOptions()...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return policy, listener.Addr().String()
}

func TestExpiredCertificateIsLoggedAndIsAFaultOnlyBesideAValidProxy(t *testing.T) {
	policy, validAddress := startTLSPeer(t)
	_, invalidAddress := startTLSPeer(t)
	for _, test := range []struct {
		address, capability string
		expectsFault        bool
	}{{validAddress, CapabilityProxy, true}, {invalidAddress, CapabilityProxy, false}, {validAddress, CapabilityQuery, false}} {
		var output strings.Builder
		env := &Env{
			Registration: &seguepb.NodeRegistration{Id: "proxy", Capabilities: []string{CapabilityProxy}},
			Logger:       slog.New(slog.NewTextHandler(&output, nil)),
			Security:     policy, ReadDialer: framed.Dialer{DialTCP: newDialer("")},
		}
		monitor := certificateMonitor{env: env, listNodes: func(context.Context) ([]*seguepb.NodeRegistration, error) {
			return []*seguepb.NodeRegistration{
				{Id: "other", Address: test.address, Capabilities: []string{test.capability}},
			}, nil
		}}
		monitor.checkExpiry(t.Context(), time.Now())
		assert.Empty(t, output.String())
		monitor.checkExpiry(t.Context(), time.Now().AddDate(2, 0, 0))
		assert.Contains(t, output.String(), "--node-tls-cert expired at")
		assert.Equal(t, test.expectsFault, env.HasLocalCertificateFault(), test)
		monitor.checkExpiry(t.Context(), time.Now())
		assert.False(t, env.HasLocalCertificateFault())
	}
}
