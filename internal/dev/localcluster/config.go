// Package localcluster runs a Segue cluster on one host, with a detached process for each node. All
// state is in DIR/cluster.json, so any number of processes may operate on one cluster.
package localcluster

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/ops/rollout"
)

// The server roles.
const (
	RoleCoordinator = "coordinator"
	RoleProxy       = "proxy"
	RoleQuery       = "query"
	RoleData        = "data"
	RoleIndex       = "index"
	RoleStream      = "stream"
)

// The services around the servers. Each name is an ID for the methods that take a node ID.
const (
	ServiceStore    = "store"
	ServiceEtcd     = "etcd"
	ServiceBalancer = "balancer"
	ServiceRelay    = "relay"
)

// AllRoles is the key of Config.ServerFlags that applies to every role.
const AllRoles = "all"

// The generations between which Upgrade and Rollback move a cluster by default.
const (
	OldGeneration = 1
	NewGeneration = 2
	// LatestGeneration has the files of NewGeneration, and the same binary.
	LatestGeneration = 3
)

type release struct {
	binary string
	roles  []string
}

var releases = map[uint32]release{
	OldGeneration:    {"segue-gen1", rollout.ListRoles(OldGeneration)},
	NewGeneration:    {"segue", rollout.ListRoles(NewGeneration)},
	LatestGeneration: {"segue", rollout.ListRoles(LatestGeneration)},
}

// getRelease returns the roles of a generation, and the path of its binary. An unknown generation has no roles.
func (c *Config) getRelease(generation uint32) release {
	if path := c.Binaries[generation]; path != "" {
		return release{path, releases[min(generation, NewGeneration)].roles}
	}
	return release{filepath.Join(c.BinDirectory, releases[generation].binary), releases[generation].roles}
}

func (c *Config) checkRole(role string, generation uint32) error {
	if len(c.getRelease(generation).roles) == 0 {
		return fmt.Errorf("generation is %d, expected one of %v", generation, slices.Sorted(maps.Keys(releases)))
	}
	if roles := c.getRelease(generation).roles; !slices.Contains(roles, role) {
		return fmt.Errorf("generation %d has no role %q; its roles are %v", generation, role, roles)
	}
	return nil
}

// Config describes a cluster. A zero field selects its default.
type Config struct {
	// Generation is the generation that new nodes run. Default 2.
	Generation uint32 `json:"generation"`
	// Defaults: 2 nodes of each role; half as many index and stream nodes as data nodes, at least 1 and 2.
	CoordinatorCount int `json:"coordinator_count"`
	ProxyCount       int `json:"proxy_count"`
	QueryNodeCount   int `json:"query_node_count"`
	DataNodeCount    int `json:"data_node_count"`
	IndexNodeCount   int `json:"index_node_count"`
	StreamNodeCount  int `json:"stream_node_count"`
	// QueryCoreCount, if positive, is GOMAXPROCS of each query node.
	QueryCoreCount int `json:"query_core_count,omitempty"`
	// ReplicaCount defaults to 2, or to 1 with one query node.
	ReplicaCount int `json:"replica_count"`
	// ZoneCount, if positive, spreads the nodes of each role over zone-1 to zone-N.
	ZoneCount int `json:"zone_count,omitempty"`
	// LogCount defaults to the servers' default.
	LogCount int `json:"log_count,omitempty"`
	// BasePort is the stable endpoint, and the first of the cluster's ports. Default 19530.
	BasePort int `json:"base_port"`
	// BinDirectory holds segue and segue-gen1. Default: the directory of DevBinary.
	BinDirectory string `json:"bin_directory"`
	// Binaries replaces the server of a generation by an absolute path. It may add a generation after
	// LatestGeneration, which then has the same roles.
	Binaries map[uint32]string `json:"binaries,omitempty"`
	// DevBinary is segue-dev, which runs the services. Default: this executable, so tests must set it.
	DevBinary string `json:"dev_binary"`
	// Relayed starts every node behind the relay, so that PartitionNode needs no restart.
	Relayed bool `json:"relayed,omitempty"`
	// Prioritized lowers the priority of the processes that serve no search. On a saturated host they then fall
	// behind, so it is only for latency measurements (journal/control/worker-scheduling.md).
	Prioritized bool `json:"prioritized,omitempty"`
	// Secure generates tokens and certificates, and turns on authentication and TLS for clients and nodes.
	Secure bool `json:"secure,omitempty"`
	// External is read only by Create. It holds a secret, so it is kept out of benchmark results.
	External ExternalServices `json:"-"`
	// ServerFlags are extra arguments, by role or under AllRoles.
	ServerFlags map[string][]string `json:"server_flags,omitempty"`
	// Environment holds extra NAME=VALUE entries for the servers.
	Environment []string            `json:"environment,omitempty"`
	Store       emulator.Conditions `json:"store"`
}

func (c *Config) applyDefaults() (err error) {
	c.Generation = cmp.Or(c.Generation, NewGeneration)
	c.CoordinatorCount, c.ProxyCount = cmp.Or(c.CoordinatorCount, 2), cmp.Or(c.ProxyCount, 2)
	c.QueryNodeCount, c.DataNodeCount = cmp.Or(c.QueryNodeCount, 2), cmp.Or(c.DataNodeCount, 2)
	c.IndexNodeCount = cmp.Or(c.IndexNodeCount, max(1, c.DataNodeCount/2))
	c.StreamNodeCount = cmp.Or(c.StreamNodeCount, max(2, c.DataNodeCount/2))
	c.ReplicaCount = cmp.Or(c.ReplicaCount, min(2, c.QueryNodeCount))
	c.BasePort = cmp.Or(c.BasePort, 19530)
	if c.DevBinary == "" {
		if c.DevBinary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.DevBinary, err = filepath.Abs(c.DevBinary); err != nil {
		return err
	}
	c.BinDirectory, err = filepath.Abs(cmp.Or(c.BinDirectory, filepath.Dir(c.DevBinary)))
	return err
}

func (c *Config) validate() error {
	if err := c.checkRole(RoleQuery, c.Generation); err != nil {
		return err
	}
	nodeCount := 0
	for role, count := range c.getNodeCounts() {
		if count < 1 {
			return fmt.Errorf("the number of %s nodes is %d, expected at least 1", role, count)
		}
		nodeCount += count
	}
	if c.ZoneCount < 0 || c.ZoneCount > nodeCount {
		return fmt.Errorf("the number of zones is %d, expected 0 to %d (the number of nodes)", c.ZoneCount, nodeCount)
	}
	if c.ReplicaCount < 1 || c.ReplicaCount > c.QueryNodeCount {
		return fmt.Errorf(
			"the replica count is %d, expected 1 to %d (the number of query nodes)",
			c.ReplicaCount,
			c.QueryNodeCount,
		)
	}
	if maxBasePort := 65536 - getPortCount(nodeCount); c.BasePort < 1024 || c.BasePort > maxBasePort {
		return fmt.Errorf("the base port is %d, expected 1024 to %d", c.BasePort, maxBasePort)
	}
	for role := range c.ServerFlags {
		if _, known := c.getNodeCounts()[role]; !known && role != AllRoles {
			return fmt.Errorf("server flags name the unknown role %q", role)
		}
	}
	return c.Store.Validate()
}

func (c *Config) getNodeCounts() map[string]int {
	return map[string]int{
		RoleCoordinator: c.CoordinatorCount, RoleProxy: c.ProxyCount, RoleQuery: c.QueryNodeCount,
		RoleData: c.DataNodeCount, RoleIndex: c.IndexNodeCount, RoleStream: c.StreamNodeCount,
	}
}

// getCoreCount returns GOMAXPROCS for a role: the host's cores divided among the role's nodes, within
// [2, 8]. A Go runtime sized for the whole host in each of hundreds of processes wastes memory and CPU.
func (c *Config) getCoreCount(role string) int {
	cores := runtime.NumCPU()
	share := (cores + c.getNodeCounts()[role] - 1) / c.getNodeCounts()[role]
	switch role {
	case RoleProxy:
		// A proxy's goroutines are short, and each idle processor adds wakeups (journal/search/read-transport.md).
		share = (share + 2) / 3
	case RoleQuery:
		if c.QueryCoreCount > 0 {
			return c.QueryCoreCount
		}
		// A node takes the searches of a replica that restarts, so it must be able to use that replica's cores.
		share = 2 * cores / c.QueryNodeCount
	}
	return min(max(share, 2), 8, cores)
}

// GetMaxNodeCount returns an upper bound of the number of nodes, also during an upgrade, for ReservePorts.
func (c Config) GetMaxNodeCount() int {
	_ = c.applyDefaults()
	total := 0
	for _, count := range c.getNodeCounts() {
		total += count + 1
	}
	return total
}
