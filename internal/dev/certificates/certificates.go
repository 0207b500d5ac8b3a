// Package certificates creates the TLS files of a cluster on loopback.
package certificates

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/segue-db/segue/internal/transport/security"
)

const validity = 365 * 24 * time.Hour

// GetFiles returns the paths that Generate writes in directory.
func GetFiles(directory string) security.TLSFiles {
	return security.TLSFiles{
		CAFile: filepath.Join(
			directory,
			"ca.pem",
		),
		CertificateFile: filepath.Join(directory, "cert.pem"),
		KeyFile:         filepath.Join(directory, "key.pem"),
	}
}

// Generate writes a new authority, and one server and client certificate for localhost and the loopback
// addresses. It discards the authority's key.
func Generate(directory string) (files security.TLSFiles, err error) {
	authority := &x509.Certificate{
		Subject: pkix.Name{
			CommonName: "Segue development CA",
		},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	authorityKey, authorityDER, err := issueCertificate(authority, nil, nil)
	if err != nil {
		return files, err
	}
	if authority, err = x509.ParseCertificate(authorityDER); err != nil {
		return files, err
	}
	key, certificateDER, err := issueCertificate(&x509.Certificate{
		Subject: pkix.Name{
			CommonName: "localhost",
		},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, authorityKey)
	if err != nil {
		return files, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return files, err
	}
	writePEM := func(path, blockType string, data []byte) error {
		return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), 0o600)
	}
	files = GetFiles(directory)
	return files, errors.Join(
		os.MkdirAll(directory, 0o700),
		writePEM(files.CAFile, "CERTIFICATE", authorityDER),
		writePEM(files.CertificateFile, "CERTIFICATE", certificateDER),
		writePEM(files.KeyFile, "PRIVATE KEY", keyDER),
	)
}

// issueCertificate creates a key and its certificate, which is self-signed if issuer is nil.
func issueCertificate(
	template, issuer *x509.Certificate,
	issuerKey *ecdsa.PrivateKey,
) (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, &key.PublicKey, issuerKey)
	return key, certificate, err
}
