package localcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/ops/admin"
)

// Cluster is a handle of the cluster in a directory. It is safe for concurrent use.
type Cluster struct {
	directory string
	// mutex keeps this process's goroutines from each blocking a thread on the file lock.
	mutex sync.Mutex
	// children maps the PID of each process that this handle started to its *childExit.
	children sync.Map
}

// Open returns the cluster in directory, or ErrNoCluster. It starts nothing.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory}
	if _, err := cluster.ReadState(); err != nil {
		return nil, err
	}
	return cluster, nil
}

// Create describes a new cluster in directory. It starts nothing.
func Create(directory string, config Config) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	if err := checkAddressFree(formatAddress(config.BasePort)); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(directory, "logs"), 0o755); err != nil {
		return nil, err
	}
	newService := func(name string, portOffset int) *Node {
		return &Node{ID: name, Role: name, Address: formatAddress(config.BasePort + portOffset)}
	}
	store, etcd, balancer := newService(
		ServiceStore,
		storePort,
	), newService(
		ServiceEtcd,
		etcdPort,
	), newService(
		ServiceBalancer,
		balancerPort,
	)
	state := &State{
		Endpoint: balancer.Address,
		Etcd:     etcd.Address,
		Config:   config,
		ObjectStore: ObjectStore{
			Endpoint:  "http://" + store.Address,
			Bucket:    "segue",
			AccessKey: "segue",
			SecretKey: rand.Text(),
		},
		Services: []*Node{store, etcd, balancer, newService(ServiceRelay, relayPort)},
	}
	if err := state.useExternalServices(config.External); err != nil {
		return nil, err
	}
	for _, role := range config.getRelease(config.Generation).roles {
		for range config.getNodeCounts()[role] {
			state.addNode(role, config.Generation)
		}
	}
	cluster := &Cluster{directory: directory}
	return cluster, cluster.withLock(func() error {
		if _, err := cluster.ReadState(); !errors.Is(err, ErrNoCluster) {
			return fmt.Errorf("%s already holds a cluster", directory)
		}
		if config.Secure {
			if err := cluster.generateSecrets(state); err != nil {
				return err
			}
		}
		return cluster.writeState(state)
	})
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// UpdateConfig changes the settings of the processes that start afterwards. It must keep BasePort.
func (c *Cluster) UpdateConfig(change func(*Config)) error {
	return c.updateState(func(state *State) error {
		config := state.Config
		change(&config)
		if err := errors.Join(config.applyDefaults(), config.validate()); err != nil {
			return err
		}
		state.Config = config
		return nil
	})
}

// UpServices starts the store, etcd and the balancer, and no node. The bucket of a new cluster then stays empty.
func (c *Cluster) UpServices(ctx context.Context) error {
	return c.startNodes(ctx, func(state *State) ([]*Node, error) {
		if etcd, err := state.FindNode(ServiceEtcd); err == nil && !etcd.IsRunning() {
			// The stored leases belong to processes that have exited.
			if err := os.RemoveAll(c.GetDataDirectory(ServiceEtcd)); err != nil {
				return nil, err
			}
		}
		return slices.DeleteFunc(
			slices.Clone(state.Services),
			func(service *Node) bool { return service.ID == ServiceRelay },
		), nil
	})
}

// Up starts every process that is not running, and returns when the cluster serves. After an error,
// the processes that started keep running.
func (c *Cluster) Up(ctx context.Context) error {
	if err := c.UpServices(ctx); err != nil {
		return err
	}
	if err := c.updateRelay(ctx); err != nil {
		return err
	}
	// After a failure, the nodes report the store's fault, and most owners withdraw by their restart.
	_ = c.DeclareExitedNodesDead(ctx)
	err := c.startNodes(ctx, func(state *State) ([]*Node, error) {
		return slices.DeleteFunc(slices.Clone(state.Nodes), func(node *Node) bool { return node.Stopped }), nil
	})
	if err != nil {
		return err
	}
	client, err := c.DialAdmin()
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.WaitForStatus(ctx, (*seguepb.ClusterStatus).GetServing); err != nil {
		return fmt.Errorf("wait until the cluster serves: %w", err)
	}
	return nil
}

// startNodes launches the nodes that selectNodes returns, and waits until they are ready.
func (c *Cluster) startNodes(ctx context.Context, selectNodes func(*State) ([]*Node, error)) error {
	var nodes []*Node
	err := c.updateState(func(state *State) (err error) {
		nodes, err = selectNodes(state)
		for _, node := range nodes {
			if err == nil {
				err = c.launchLocked(state, node)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForNodes(ctx, nodes)
}

// Down kills every process and keeps the data. No process holds state that an orderly exit would save.
func (c *Cluster) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return c.updateState(func(state *State) error {
		all := slices.Concat(state.Nodes, state.Services)
		errs := make([]error, len(all))
		var group sync.WaitGroup
		for i, node := range all {
			group.Go(func() {
				if errs[i] = node.kill(ctx); errs[i] == nil {
					node.Process, node.Partition = Process{}, emulator.Partition{}
				}
			})
		}
		group.Wait()
		return errors.Join(errs...)
	})
}

// CheckUp returns an error if no service is running, as after Down.
func (c *Cluster) CheckUp() error {
	state, err := c.ReadState()
	if err == nil && !slices.ContainsFunc(state.Services, (*Node).IsRunning) {
		return fmt.Errorf("the cluster in %s is down; run `segue-dev up` first", c.directory)
	}
	return err
}

// DialAdmin returns an operator client for the stable endpoint. The caller closes it.
func (c *Cluster) DialAdmin() (*admin.Client, error) {
	state, err := c.ReadState()
	if err != nil {
		return nil, err
	}
	tlsConfig, err := state.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	return admin.Dial(admin.Config{Endpoint: state.Endpoint, Token: state.Token, TLS: tlsConfig})
}

// SetStoreConditions changes the emulator's conditions. They also apply after it restarts.
func (c *Cluster) SetStoreConditions(ctx context.Context, conditions emulator.Conditions) error {
	if err := conditions.Validate(); err != nil {
		return err
	}
	if state, err := c.ReadState(); err == nil && state.HasExternalStore() {
		return ErrExternalStore
	}
	return c.updateNode(ServiceStore, func(state *State, store *Node) error {
		state.Config.Store = conditions
		if !store.IsRunning() {
			return nil
		}
		return emulator.SetStoreConditions(ctx, state.ObjectStore.Endpoint, conditions)
	})
}

// GetStoreStatus returns the emulator's conditions and counters.
func (c *Cluster) GetStoreStatus(ctx context.Context) (emulator.StoreStatus, error) {
	state, err := c.ReadState()
	if err != nil {
		return emulator.StoreStatus{}, err
	}
	if state.HasExternalStore() {
		return emulator.StoreStatus{}, ErrExternalStore
	}
	return emulator.GetStoreStatus(ctx, state.ObjectStore.Endpoint)
}

// updateRelay starts the relay if a node uses it, and gives it the current partitions.
func (c *Cluster) updateRelay(ctx context.Context) error {
	return c.updateNode(ServiceRelay, func(state *State, relay *Node) error {
		var nodes []emulator.RelayedNode
		for _, node := range state.Nodes {
			if node.Relayed {
				nodes = append(nodes, emulator.RelayedNode{
					Address: node.Address, AdvertisedAddress: formatAddress(node.FirstPort + advertisedPort),
					DialProxyAddress: formatAddress(node.FirstPort + dialProxyPort), Partition: node.Partition,
					Role: node.Role,
				})
			}
		}
		if len(nodes) == 0 {
			return nil
		}
		if err := c.launchLocked(state, relay); err != nil {
			return err
		}
		if err := c.waitForNodes(ctx, []*Node{relay}); err != nil {
			return err
		}
		return emulator.SetRelayedNodes(ctx, relay.Address, nodes)
	})
}

// Destroy kills every process, and deletes the emulator's bucket, the caches, the secrets and the state. The logs remain.
func (c *Cluster) Destroy() error {
	if err := c.Down(); err != nil {
		return err
	}
	return errors.Join(
		os.RemoveAll(c.GetDataDirectory("")),
		os.RemoveAll(c.GetSecretsDirectory()),
		os.Remove(filepath.Join(c.directory, StateFileName)),
	)
}
