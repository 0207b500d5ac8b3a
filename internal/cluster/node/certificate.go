package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const certificateCheckInterval = 2 * time.Second

// certificateMonitor detects the expiry of the node certificate, which open connections survive.
type certificateMonitor struct {
	env         *Env
	listNodes   func(context.Context) ([]*seguepb.NodeRegistration, error)
	lastWarning time.Time
}

// HasLocalCertificateFault reports whether this proxy's node certificate has expired and another proxy's is valid.
// It is never true for all proxies at once.
func (e *Env) HasLocalCertificateFault() bool { return e.hasLocalCertificateFault.Load() }

func (p *process) monitorCertificate(ctx context.Context) {
	monitor := certificateMonitor{env: p.env, listNodes: p.env.Membership.ListNodes}
	for syncutil.Sleep(ctx, certificateCheckInterval) {
		monitor.checkExpiry(ctx, time.Now())
	}
}

func (m *certificateMonitor) checkExpiry(ctx context.Context, now time.Time) {
	err := m.env.Security.CheckNodeCertificate(now)
	if err != nil && now.Sub(m.lastWarning) > warningInterval {
		m.lastWarning = now
		m.env.Logger.Warn("the node certificate has expired; new connections with other nodes fail", "error", err)
	}
	m.env.hasLocalCertificateFault.Store(
		err != nil && m.env.HasCapability(CapabilityProxy) && m.hasOtherValidProxy(ctx),
	)
}

func (m *certificateMonitor) hasOtherValidProxy(ctx context.Context) bool {
	nodes, err := m.listNodes(ctx)
	return err == nil && slices.ContainsFunc(nodes, func(other *seguepb.NodeRegistration) bool {
		return other.GetId() != m.env.Registration.GetId() &&
			slices.Contains(other.GetCapabilities(), CapabilityProxy) &&
			m.verifyPeerCertificate(ctx, other.GetAddress()) == nil
	})
}

// verifyPeerCertificate relies on TLS 1.3, whose client finishes the handshake before the server verifies the client.
func (m *certificateMonitor) verifyPeerCertificate(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := m.env.ReadDialer.DialTCP(ctx, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	return tls.Client(connection, m.env.Security.NewNodeClientTLS(address)).HandshakeContext(ctx)
}

// IsPeerCertificateExpired reports whether the node at address presents an expired certificate to a new connection.
func (e *Env) IsPeerCertificateExpired(ctx context.Context, address string) bool {
	if e.Security.GetNodeServerTLS() == nil {
		return false
	}
	var invalid x509.CertificateInvalidError
	monitor := certificateMonitor{env: e}
	return errors.As(monitor.verifyPeerCertificate(ctx, address), &invalid) && invalid.Reason == x509.Expired
}
