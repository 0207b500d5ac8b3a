package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
)

// TLSFiles names PEM files. The certificate and the key are read again for each handshake, so they can
// be renewed without a restart.
type TLSFiles struct {
	CertificateFile string `json:"certificate_file,omitempty"`
	KeyFile         string `json:"key_file,omitempty"`
	// CAFile verifies the peer. Without it, a client trusts the system's roots and a server asks for no certificate.
	CAFile string `json:"ca_file,omitempty"`
	// ServerName is the name that a client expects in the server's certificate; by default, the dialed host.
	ServerName string `json:"server_name,omitempty"`
}

// LoadServerConfig returns nil if no field is set.
func (f TLSFiles) LoadServerConfig() (*tls.Config, error) {
	if f == (TLSFiles{}) {
		return nil, nil
	}
	getCertificate, err := f.newCertificateLoader()
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
	}
	if config.ClientCAs, err = f.loadAuthorities(); config.ClientCAs != nil {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	return config, err
}

// LoadClientConfig returns nil if no field is set.
func (f TLSFiles) LoadClientConfig() (*tls.Config, error) {
	if f == (TLSFiles{}) {
		return nil, nil
	}
	authorities, err := f.loadAuthorities()
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities, ServerName: f.ServerName}
	if f.CertificateFile != "" || f.KeyFile != "" {
		getCertificate, err := f.newCertificateLoader()
		if err != nil {
			return nil, err
		}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate(), nil }
	}
	return config, nil
}

func (f TLSFiles) loadAuthorities() (*x509.CertPool, error) {
	if f.CAFile == "" {
		return nil, nil
	}
	data, err := os.ReadFile(f.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("the CA file %s holds no PEM certificate", f.CAFile)
	}
	return authorities, nil
}

// newCertificateLoader returns a function that gives the last valid key pair. The files disagree for a
// moment during a renewal. Consecutive reloads that fail with the same error are logged once.
func (f TLSFiles) newCertificateLoader() (func() *tls.Certificate, error) {
	if f.CertificateFile == "" || f.KeyFile == "" {
		return nil, errors.New("both a certificate file and a key file are required")
	}
	var latest atomic.Pointer[tls.Certificate]
	reload := func() error {
		chain, err := os.ReadFile(f.CertificateFile)
		if err != nil {
			return fmt.Errorf("read the certificate file: %w", err)
		}
		key, err := readSecretFile(f.KeyFile)
		if err != nil {
			return fmt.Errorf("read the key file of %s: %w", f.CertificateFile, err)
		}
		certificate, err := tls.X509KeyPair(chain, key)
		if err != nil {
			return fmt.Errorf("load %s: %w", f.CertificateFile, err)
		}
		latest.Store(&certificate)
		return nil
	}
	var lastFailure atomic.Value
	return func() *tls.Certificate {
		if err := reload(); err == nil {
			lastFailure.Store("")
		} else if lastFailure.Swap(err.Error()) != err.Error() {
			slog.Warn("the certificate cannot be reloaded; the previous one stays in use", "error", err)
		}
		return latest.Load()
	}, reload()
}
