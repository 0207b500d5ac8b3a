package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

const defaultEndpoint = "127.0.0.1:19530"

// connectionFlags selects a cluster. A flag overrides DIR/cluster.json, which overrides the environment.
type connectionFlags struct {
	endpoint, directory, token string
	useTLS                     bool
	tokenFile, caFile          string
	timeout                    time.Duration
	s3                         objstore.S3Config
	s3CAFile                   string
}

// clusterFile is the part of a local cluster's cluster.json that seguectl needs.
type clusterFile struct {
	Endpoint    string `json:"endpoint"`
	Token       string `json:"token"`
	CAFile      string `json:"ca_file"`
	ObjectStore struct {
		Endpoint  string `json:"endpoint"`
		Bucket    string `json:"bucket"`
		Region    string `json:"region"`
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
		CAFile    string `json:"ca_file"`
	} `json:"object_store"`
	Services []clusterService `json:"services"`
}

type clusterService struct {
	PID int `json:"pid"`
}

// checkUp returns an error after `segue-dev down`, which sets the PID of every service to 0.
func (f *connectionFlags) checkUp(file clusterFile) error {
	if len(file.Services) == 0 ||
		slices.ContainsFunc(file.Services, func(service clusterService) bool { return service.PID != 0 }) {
		return nil
	}
	return fmt.Errorf("the cluster in %s is down; run `segue-dev up --dir %[1]s` first", f.directory)
}

func (f *connectionFlags) addTo(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&f.endpoint, "endpoint", "", "HOST:PORT of any proxy (SEGUE_ENDPOINT; default "+defaultEndpoint+")")
	flags.StringVar(&f.directory, "dir", "", "directory of a local cluster, which holds cluster.json")
	flags.StringVar(
		&f.token,
		"token",
		"",
		"operator token; prefer SEGUE_TOKEN or --token-file, since flags are visible to other users",
	)
	flags.StringVar(&f.tokenFile, "token-file", "", "file whose first token is the operator token")
	flags.BoolVar(&f.useTLS, "tls", false, "connect to the proxy with TLS")
	flags.StringVar(
		&f.caFile,
		"tls-ca",
		"",
		"PEM file of the certificate authorities to trust (SEGUE_TLS_CA); implies --tls",
	)
	flags.DurationVar(&f.timeout, "timeout", 0, "fail after this duration (default none)")
	root.MarkFlagsMutuallyExclusive("token", "token-file")
}

func (f *connectionFlags) addStoreFlagsTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.s3.Endpoint, "s3-endpoint", "", "URL of the object store (SEGUE_S3_ENDPOINT)")
	flags.StringVar(&f.s3.Bucket, "s3-bucket", "", "bucket name (SEGUE_S3_BUCKET)")
	flags.StringVar(&f.s3CAFile, "s3-tls-ca", "", "PEM authorities of the object store's certificate (SEGUE_S3_TLS_CA)")
	flags.StringVar(&f.s3.Region, "s3-region", "", "bucket region (SEGUE_S3_REGION)")
	flags.StringVar(&f.s3.AccessKey, "s3-access-key", "", "access key (SEGUE_S3_ACCESS_KEY)")
	flags.StringVar(&f.s3.SecretKey, "s3-secret-key", "", "secret key (SEGUE_S3_SECRET_KEY)")
	flags.StringVar(
		&f.s3.SessionToken,
		"s3-session-token",
		"",
		"token of a temporary access key (SEGUE_S3_SESSION_TOKEN)",
	)
	flags.BoolVar(
		&f.s3.IsVirtualHosted,
		"s3-virtual-hosted",
		false,
		"address the bucket as BUCKET.HOST (SEGUE_S3_VIRTUAL_HOSTED)",
	)
}

func (f *connectionFlags) readClusterFile() (file clusterFile, err error) {
	if f.directory == "" {
		return file, nil
	}
	path := filepath.Join(f.directory, "cluster.json")
	data, err := os.ReadFile(path)
	if err != nil {
		return file, fmt.Errorf("--dir: %w", err)
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return file, fmt.Errorf("decode %s: %w", path, err)
	}
	return file, nil
}

// loadProxyConfig returns the address, the token and the TLS settings of the public port.
func (f *connectionFlags) loadProxyConfig() (config admin.Config, err error) {
	file, err := f.readClusterFile()
	if err != nil {
		return config, err
	}
	if err := f.checkUp(file); err != nil && f.endpoint == "" {
		return config, err
	}
	config.Endpoint = cmp.Or(f.endpoint, file.Endpoint, os.Getenv("SEGUE_ENDPOINT"), defaultEndpoint)
	config.Token = cmp.Or(f.token, file.Token, os.Getenv("SEGUE_TOKEN"))
	if f.token == "" && f.tokenFile != "" {
		tokens, err := security.LoadTokens(f.tokenFile, "")
		if err != nil {
			return config, fmt.Errorf("--token-file: %w", err)
		}
		config.Token = tokens[0]
	}
	config.TLS, err = security.TLSFiles{
		CAFile: cmp.Or(f.caFile, file.CAFile, os.Getenv("SEGUE_TLS_CA")),
	}.LoadClientConfig()
	if config.TLS == nil && f.useTLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	return config, err
}

func (f *connectionFlags) newContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	if f.timeout > 0 {
		return context.WithTimeout(command.Context(), f.timeout)
	}
	return context.WithCancel(command.Context())
}

// clientAction is the body of a command that calls the cluster.
type clientAction func(ctx context.Context, client *admin.Client, command *cobra.Command, arguments []string) error

// runWithClient adapts action to cobra.Command.RunE.
func (f *connectionFlags) runWithClient(action clientAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		config, err := f.loadProxyConfig()
		if err != nil {
			return err
		}
		config.OnRetry = func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) }
		client, err := admin.Dial(config)
		if err != nil {
			return err
		}
		defer client.Close()
		ctx, cancel := f.newContext(command)
		defer cancel()
		return action(ctx, client, command, arguments)
	}
}

// loadStoreConfig returns the settings of the cluster's bucket, whose name is empty if none is selected.
func (f *connectionFlags) loadStoreConfig() (config objstore.S3Config, err error) {
	file, err := f.readClusterFile()
	if err != nil {
		return config, err
	}
	config = objstore.S3Config{
		Endpoint:  cmp.Or(f.s3.Endpoint, file.ObjectStore.Endpoint, os.Getenv("SEGUE_S3_ENDPOINT")),
		Bucket:    cmp.Or(f.s3.Bucket, file.ObjectStore.Bucket, os.Getenv("SEGUE_S3_BUCKET")),
		Region:    cmp.Or(f.s3.Region, file.ObjectStore.Region, os.Getenv("SEGUE_S3_REGION")),
		AccessKey: cmp.Or(f.s3.AccessKey, file.ObjectStore.AccessKey, os.Getenv("SEGUE_S3_ACCESS_KEY")),
		SecretKey: cmp.Or(f.s3.SecretKey, file.ObjectStore.SecretKey, os.Getenv("SEGUE_S3_SECRET_KEY")),
	}
	config.IdleTimeout = f.s3.IdleTimeout
	config.SessionToken = cmp.Or(f.s3.SessionToken, os.Getenv("SEGUE_S3_SESSION_TOKEN"))
	if config.IsVirtualHosted, err = strconv.ParseBool(
		cmp.Or(os.Getenv("SEGUE_S3_VIRTUAL_HOSTED"), "false"),
	); err != nil {
		return config, fmt.Errorf("SEGUE_S3_VIRTUAL_HOSTED: %w", err)
	}
	config.IsVirtualHosted = config.IsVirtualHosted || f.s3.IsVirtualHosted
	authorities := security.TLSFiles{CAFile: cmp.Or(f.s3CAFile, file.ObjectStore.CAFile, os.Getenv("SEGUE_S3_TLS_CA"))}
	config.TLS, err = authorities.LoadClientConfig()
	return config, err
}

// openStore is for a command that calls no proxy, so the environment's bucket may be that of another cluster.
func (f *connectionFlags) openStore(ctx context.Context) (objstore.Store, error) {
	if f.endpoint != "" && f.s3.Bucket == "" && f.directory == "" {
		return nil, errors.New("--endpoint does not select a bucket; pass --dir or --s3-bucket")
	}
	return f.connectStore(ctx)
}

func (f *connectionFlags) connectStore(ctx context.Context) (objstore.Store, error) {
	config, err := f.loadStoreConfig()
	if err != nil {
		return nil, err
	}
	if config.Bucket == "" {
		return nil, errors.New("no bucket is selected; pass --dir or --s3-bucket")
	}
	store, err := objstore.NewS3(config)
	if err != nil {
		return nil, err
	}
	// Later requests are retried without a limit, so an unreachable store must be reported here.
	if _, err := store.List(ctx, catalog.ClusterKey, "", 1); err != nil {
		file, _ := f.readClusterFile()
		return nil, errors.Join(fmt.Errorf("bucket %s: %w", config.Bucket, err), f.checkUp(file))
	}
	return store, nil
}
