package security

import (
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

// GetNodeAuthorization returns what this node presents to its peers, in the form that Authorize accepts.
func (p *Policy) GetNodeAuthorization() string {
	if p == nil {
		return ""
	}
	return p.nodeAuthorization
}

// GetNodeServerTLS returns the TLS settings of the internal port, or nil. They must not be modified.
func (p *Policy) GetNodeServerTLS() *tls.Config {
	if p == nil {
		return nil
	}
	return p.nodeServerTLS
}

// NewNodeClientTLS returns the TLS settings of a connection to the internal port at address, or nil.
func (p *Policy) NewNodeClientTLS(address string) *tls.Config {
	if p == nil || p.nodeClientTLS == nil {
		return nil
	}
	config := p.nodeClientTLS.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// CheckNodeCertificate returns an error if the certificate that this node presents to its peers has expired at now.
func (p *Policy) CheckNodeCertificate(now time.Time) error {
	if p.GetNodeServerTLS() == nil {
		return nil
	}
	certificate, err := p.nodeServerTLS.GetCertificate(nil)
	if err == nil && certificate.Leaf != nil && now.After(certificate.Leaf.NotAfter) {
		return fmt.Errorf(
			"the certificate of --node-tls-cert expired at %s",
			certificate.Leaf.NotAfter.Format(time.RFC3339),
		)
	}
	return err
}
