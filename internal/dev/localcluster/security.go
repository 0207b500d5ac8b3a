package localcluster

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/transport/security"
)

// ErrExternalStore reports an operation that needs the object-store emulator.
var ErrExternalStore = errors.New("the cluster uses an external object store, not the emulator")

// ExternalServices replaces the emulator, the embedded etcd or both with separately installed servers.
type ExternalServices struct {
	// Store applies if its Endpoint is set. The bucket must exist.
	Store ObjectStore
	// Etcd is a comma-separated list of endpoints.
	Etcd    string
	EtcdTLS security.TLSFiles
}

func (s *State) useExternalServices(external ExternalServices) (err error) {
	removeService := func(id string) {
		s.Services = slices.DeleteFunc(s.Services, func(service *Node) bool { return service.ID == id })
	}
	if store := external.Store; store.Endpoint != "" {
		if store.Bucket == "" || store.AccessKey == "" || store.SecretKey == "" {
			return errors.New("an external object store needs a bucket, an access key and a secret key")
		}
		s.ObjectStore = store
		removeService(ServiceStore)
	}
	if external.Etcd != "" {
		s.Etcd, s.EtcdTLS = external.Etcd, external.EtcdTLS
		removeService(ServiceEtcd)
	}
	// The servers run in the cluster's directory.
	for _, path := range []*string{&s.ObjectStore.CAFile, &s.EtcdTLS.CAFile, &s.EtcdTLS.CertificateFile, &s.EtcdTLS.KeyFile} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasExternalStore reports whether the bucket is on a server that this package does not run.
func (s *State) HasExternalStore() bool {
	_, err := s.FindNode(ServiceStore)
	return err != nil
}

// LoadTLSConfig returns the client settings for the cluster's endpoint, or nil if it has no TLS.
func (s *State) LoadTLSConfig() (*tls.Config, error) {
	return security.TLSFiles{CAFile: s.CAFile}.LoadClientConfig()
}

// GetSecretsDirectory returns the directory of a secure cluster's certificates and token files.
func (c *Cluster) GetSecretsDirectory() string { return filepath.Join(c.directory, "secrets") }

func (c *Cluster) getTokenPath(kind string) string {
	return filepath.Join(c.GetSecretsDirectory(), kind+"-token")
}

func (c *Cluster) generateSecrets(state *State) error {
	files, err := certificates.Generate(c.GetSecretsDirectory())
	if err != nil {
		return fmt.Errorf("generate the certificates: %w", err)
	}
	state.CAFile, state.Token, state.ApplicationToken = files.CAFile, rand.Text(), rand.Text()
	for kind, token := range map[string]string{"operator": state.Token, "application": state.ApplicationToken, "node": rand.Text()} {
		err = errors.Join(err, os.WriteFile(c.getTokenPath(kind), []byte(token+"\n"), 0o600))
	}
	return err
}

// buildSecurityFlags returns a server's token and TLS flags.
func (c *Cluster) buildSecurityFlags(state *State, node *Node) (flags []string) {
	addFlag := func(name, value string) {
		if value != "" {
			flags = append(flags, name, value)
		}
	}
	addTLSFlags := func(prefix string, files security.TLSFiles) {
		addFlag(prefix+"-tls-cert", files.CertificateFile)
		addFlag(prefix+"-tls-key", files.KeyFile)
		addFlag(prefix+"-tls-ca", files.CAFile)
	}
	addTLSFlags("--etcd", state.EtcdTLS)
	addFlag("--s3-tls-ca", state.ObjectStore.CAFile)
	if !state.Config.Secure {
		return flags
	}
	files := certificates.GetFiles(c.GetSecretsDirectory())
	addTLSFlags("--node", files)
	addFlag("--node-token-file", c.getTokenPath("node"))
	if node.Role == RoleProxy {
		files.CAFile = ""
		addTLSFlags("--public", files)
		addFlag("--application-token-file", c.getTokenPath("application"))
		addFlag("--operator-token-file", c.getTokenPath("operator"))
	}
	return flags
}
