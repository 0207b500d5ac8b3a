package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/role/coordinator"
	"github.com/segue-db/segue/internal/role/proxy"
	"github.com/segue-db/segue/internal/role/query"
)

const maxLogCount = 256

var nodeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// options holds the flags of one role.
type options struct {
	maxGeneration uint32
	node          node.Config
	logLevel      slog.Level
	pprofAddress  string
	security      securityOptions
	proxy         proxy.Config
	query         query.Config
	coordinator   coordinator.Config
}

func (o *options) hasCapability(capabilities ...string) bool {
	return slices.ContainsFunc(
		capabilities,
		func(capability string) bool { return slices.Contains(o.node.Capabilities, capability) },
	)
}

func (o *options) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(
		&o.node.ID,
		"id",
		"",
		"node ID, unique in the cluster and kept across restarts (default HOSTNAME-ROLE)",
	)
	flags.StringVar(&o.node.Zone, "zone", "", "failure domain of this machine, such as its availability zone")
	flags.StringVar(&o.node.ListenAddress, "listen", "127.0.0.1:0", "address of the internal port")
	flags.StringVar(
		&o.node.AdvertiseAddress,
		"advertise-address",
		"",
		"internal port as other nodes reach it (default: the --listen address)",
	)
	flags.StringVar(
		&o.node.HTTPListenAddress,
		"http-listen",
		"127.0.0.1:0",
		"address of /metrics, /healthz, /readyz and a proxy's status page",
	)
	flags.StringVar(
		&o.node.DialProxyAddress,
		"dial-proxy",
		"",
		"HOST:PORT of an HTTP CONNECT proxy for all outbound connections",
	)
	flags.StringVar(
		&o.node.CacheDirectory,
		"cache-dir",
		"",
		"directory of this node's file cache (default: segue/ID in the user's cache directory)",
	)
	flags.StringSliceVar(&o.node.Etcd.Endpoints, "etcd", []string{"127.0.0.1:2379"}, "etcd endpoints")
	flags.StringVar(&o.node.S3.Endpoint, "s3-endpoint", "", "URL of the object store (default: Amazon S3)")
	flags.StringVar(&o.node.S3.Bucket, "s3-bucket", "", "bucket that holds the cluster (required)")
	flags.StringVar(&o.node.S3.Region, "s3-region", "",
		"region of the bucket (default: AWS_REGION on Amazon S3, else us-east-1)")
	flags.StringVar(&o.node.S3.AccessKey, "s3-access-key", "", "access key (default: the AWS credential chain)")
	flags.StringVar(
		&o.node.S3.SecretKey,
		"s3-secret-key",
		"",
		"secret key; prefer the variable, since flags are visible to other users",
	)
	flags.StringVar(
		&o.node.S3.SessionToken,
		"s3-session-token",
		"",
		"token of a temporary access key; prefer the variable",
	)
	flags.BoolVar(
		&o.node.S3.IsVirtualHosted,
		"s3-virtual-hosted",
		false,
		"address the bucket as BUCKET.HOST of --s3-endpoint, instead of HOST/BUCKET",
	)
	flags.Uint32Var(&o.node.LogCount, "log-count", 4, "number of write logs; applies only when the cluster is created")
	flags.Uint32Var(&o.maxGeneration, "max-generation", o.node.Generation,
		"run as a server of this generation, which blocks the finalization of a later one")
	flags.Uint32Var(&o.node.InitialGeneration, "initial-generation", 0,
		"generation whose formats are written; applies only when the cluster is created (default: --max-generation)")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&o.pprofAddress, "pprof-listen", "", "loopback address of /debug/pprof/ (default: off)")
	o.addSecurityFlags(flags)
	o.addComponentFlags(flags)
}

// resolveOptions applies the environment and the computed defaults, and validates the result.
func (o *options) resolveOptions(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "SEGUE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, isSet := os.LookupEnv(name); isSet && !flag.Changed {
			if setErr := flag.Value.Set(value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, setErr))
			}
		}
	})
	if err != nil {
		return err
	}
	if o.node.ID == "" {
		hostname, err := os.Hostname()
		if err != nil {
			return fmt.Errorf("--id is required: %w", err)
		}
		o.node.ID = hostname + "-" + o.node.Role
	}
	if o.node.CacheDirectory == "" {
		directory, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("--cache-dir is required: %w", err)
		}
		o.node.CacheDirectory = filepath.Join(directory, "segue", o.node.ID)
	}
	binaryGeneration := o.node.Generation
	o.node.Generation, o.node.InitialGeneration = o.maxGeneration, cmp.Or(o.node.InitialGeneration, o.maxGeneration)
	switch {
	// Generation 1 has other roles, so only its own binary runs as it.
	case o.maxGeneration > binaryGeneration || o.maxGeneration < min(binaryGeneration, 2):
		return fmt.Errorf(
			"--max-generation %d is outside [%d, %d]",
			o.maxGeneration,
			min(binaryGeneration, 2),
			binaryGeneration,
		)
	case !nodeIDPattern.MatchString(o.node.ID):
		return fmt.Errorf("--id %q does not match %s", o.node.ID, nodeIDPattern)
	case o.node.Zone != "" && !nodeIDPattern.MatchString(o.node.Zone):
		return fmt.Errorf("--zone %q does not match %s", o.node.Zone, nodeIDPattern)
	case o.node.S3.Bucket == "":
		return errors.New("--s3-bucket is required")
	case o.node.InitialGeneration > o.node.Generation || !gate.CanWriteGeneration(
		&seguepb.NodeRegistration{WriteVersions: o.node.Codecs.GetRanges()}, o.node.InitialGeneration):
		return fmt.Errorf("--initial-generation is %d, and this binary of generation %d cannot write it",
			o.node.InitialGeneration, o.node.Generation)
	case o.node.LogCount < 1 || o.node.LogCount > maxLogCount:
		return fmt.Errorf("--log-count %d is outside [1, %d]", o.node.LogCount, maxLogCount)
	}
	return o.completeSecurity()
}
