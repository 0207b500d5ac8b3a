package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// serverFlags parses repeated ROLE:ARGUMENT values into Config.ServerFlags.
type serverFlags struct{ config *localcluster.Config }

func (f serverFlags) String() string { return "" }
func (f serverFlags) Type() string   { return "ROLE:FLAG" }

func (f serverFlags) Set(value string) error {
	role, flag, found := strings.Cut(value, ":")
	if !found || !strings.HasPrefix(flag, "-") {
		return errors.New("expected ROLE:--NAME=VALUE, where ROLE may be `all`")
	}
	if f.config.ServerFlags == nil {
		f.config.ServerFlags = map[string][]string{}
	}
	f.config.ServerFlags[role] = append(f.config.ServerFlags[role], flag)
	return nil
}

// addClusterFlags binds the flags that describe a cluster. Their defaults are the values in config.
func addClusterFlags(flags *pflag.FlagSet, config *localcluster.Config) {
	flags.Uint32Var(&config.Generation, "generation", config.Generation, "the generation that the cluster starts on")
	flags.IntVar(&config.QueryNodeCount, "query-nodes", config.QueryNodeCount, "number of query nodes")
	flags.IntVar(
		&config.QueryCoreCount,
		"query-cores",
		config.QueryCoreCount,
		"GOMAXPROCS of a query node (default: by the host)",
	)
	flags.IntVar(&config.DataNodeCount, "data-nodes", config.DataNodeCount, "number of data nodes")
	flags.IntVar(&config.IndexNodeCount, "index-nodes", config.IndexNodeCount, "number of index nodes on generation 1")
	flags.IntVar(
		&config.StreamNodeCount,
		"stream-nodes",
		config.StreamNodeCount,
		"number of stream nodes on generation 2",
	)
	flags.IntVar(&config.ProxyCount, "proxies", config.ProxyCount, "number of proxies")
	flags.IntVar(&config.CoordinatorCount, "coordinators", config.CoordinatorCount, "number of coordinators")
	flags.IntVar(&config.ReplicaCount, "replicas", config.ReplicaCount, "replicas of each shard")
	flags.IntVar(&config.ZoneCount, "zones", config.ZoneCount, "spread the nodes of each role over this many zones")
	flags.IntVar(&config.LogCount, "log-count", config.LogCount, "number of write logs")
	flags.IntVar(
		&config.BasePort,
		"base-port",
		config.BasePort,
		"the stable endpoint's port; the cluster uses the next 10 ports, and 5 per node",
	)
	flags.StringVar(
		&config.BinDirectory,
		"bin-dir",
		config.BinDirectory,
		"directory of segue and segue-gen1 (default: that of segue-dev)",
	)
	flags.BoolVar(
		&config.Relayed,
		"relay",
		config.Relayed,
		"start every node behind the relay, so that a partition needs no restart",
	)
	flags.BoolVar(
		&config.Secure,
		"secure",
		config.Secure,
		"generate tokens and certificates in DIR/secrets, and require them",
	)
	addExternalFlags(flags, &config.External)
	flags.Var(
		serverFlags{config},
		"server-flag",
		"extra flag for the servers of a role, or of all (repeatable), such as query:--name=value",
	)
	flags.StringArrayVar(
		&config.Environment,
		"server-env",
		config.Environment,
		"extra NAME=VALUE for the servers (repeatable)",
	)
}

func addExternalFlags(flags *pflag.FlagSet, external *localcluster.ExternalServices) {
	external.Store.SecretKey = os.Getenv("SEGUE_S3_SECRET_KEY")
	flags.StringVar(
		&external.Store.Endpoint,
		"s3-endpoint",
		"",
		"URL of an object store to use instead of the emulator; its secret key is SEGUE_S3_SECRET_KEY",
	)
	flags.StringVar(&external.Store.Bucket, "s3-bucket", "", "with --s3-endpoint: an existing, empty bucket")
	flags.StringVar(&external.Store.Region, "s3-region", "", "with --s3-endpoint: the bucket's region")
	flags.StringVar(&external.Store.AccessKey, "s3-access-key", "", "with --s3-endpoint: the access key")
	flags.StringVar(
		&external.Store.CAFile,
		"s3-tls-ca",
		"",
		"with --s3-endpoint: PEM authorities of the store's certificate",
	)
	flags.StringVar(&external.Etcd, "etcd", "", "endpoints of an unused etcd to use instead of the embedded one")
	flags.StringVar(&external.EtcdTLS.CAFile, "etcd-tls-ca", "", "with --etcd: PEM authorities of etcd's certificate")
	flags.StringVar(&external.EtcdTLS.CertificateFile, "etcd-tls-cert", "", "with --etcd: PEM client certificate")
	flags.StringVar(&external.EtcdTLS.KeyFile, "etcd-tls-key", "", "with --etcd: PEM key of the client certificate")
}

func newUpCommand() *cobra.Command {
	config := localcluster.Config{
		Generation:       localcluster.LatestGeneration,
		QueryNodeCount:   2,
		DataNodeCount:    2,
		ProxyCount:       2,
		CoordinatorCount: 2,
		BasePort:         19530,
	}
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or restart the one in --dir",
		Long: "Starts the object-store emulator, etcd, the balancer and one process per node on loopback, and returns when the\n" +
			"cluster serves. On an existing directory, only --bin-dir, --server-flag and --server-env take effect.",
		Args: cobra.NoArgs,
	}
	addClusterFlags(command.Flags(), &config)
	timeout := command.Flags().Duration("timeout", 5*time.Minute, "fail after this time")
	isServicesOnly := command.Flags().Bool("services-only", false,
		"start no node, so that seguectl backup restore can fill the bucket before the next up")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkBinDirectory(config.BinDirectory); err != nil {
			return err
		}
		cluster, err := localcluster.Open(getDirectory(command))
		if errors.Is(err, localcluster.ErrNoCluster) {
			cluster, err = localcluster.Create(getDirectory(command), config)
		} else if err == nil {
			if state, err := cluster.ReadState(); err == nil && config.Secure && !state.Config.Secure {
				return fmt.Errorf(
					"--secure applies to a new cluster, and %s holds one without authentication",
					cluster.Directory(),
				)
			}
			fmt.Println("restarting the stored cluster with its own generations, nodes and ports")
			err = cluster.UpdateConfig(func(stored *localcluster.Config) { overrideStoredConfig(stored, config) })
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if *isServicesOnly {
			return cluster.UpServices(ctx)
		}
		return startCluster(ctx, cluster)
	}
	return command
}

// checkBinDirectory keeps a mistyped --bin-dir out of cluster.json, where later commands would reuse it.
func checkBinDirectory(directory string) error {
	if directory == "" {
		return nil
	}
	if _, err := os.ReadDir(directory); err != nil {
		return fmt.Errorf("--bin-dir: %w", err)
	}
	return nil
}

func overrideStoredConfig(stored *localcluster.Config, given localcluster.Config) {
	// The empty value selects this executable.
	stored.DevBinary = ""
	if given.BinDirectory != "" {
		stored.BinDirectory = given.BinDirectory
	}
	if given.ServerFlags != nil {
		stored.ServerFlags = given.ServerFlags
	}
	if given.Environment != nil {
		stored.Environment = given.Environment
	}
}

// startCluster leaves no process behind if a cluster that was down fails to start.
func startCluster(ctx context.Context, cluster *localcluster.Cluster) error {
	state, err := cluster.ReadState()
	if err != nil {
		return err
	}
	wasRunning := slices.ContainsFunc(state.Nodes, (*localcluster.Node).IsRunning)
	if err := cluster.Up(ctx); err != nil {
		if wasRunning {
			return err
		}
		return errors.Join(err, cluster.Down())
	}
	fmt.Printf(
		"%d nodes serve at %s; see %s/%s\n",
		len(state.Nodes),
		state.Endpoint,
		cluster.Directory(),
		localcluster.StateFileName,
	)
	return nil
}
