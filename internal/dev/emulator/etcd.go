package emulator

import (
	"context"
	"fmt"
	"net/url"

	"go.etcd.io/etcd/server/v3/embed"
)

// EtcdConfig configures RunEtcd. Addresses are HOST:PORT.
type EtcdConfig struct {
	ListenAddress string
	// PeerAddress is required by etcd, although the cluster has one member.
	PeerAddress string
	Directory   string
}

// RunEtcd serves a one-member etcd until ctx ends.
func RunEtcd(ctx context.Context, config EtcdConfig) error {
	options := embed.NewConfig()
	options.Dir = config.Directory
	options.ListenClientUrls = []url.URL{{Scheme: "http", Host: config.ListenAddress}}
	options.AdvertiseClientUrls = options.ListenClientUrls
	options.ListenPeerUrls = []url.URL{{Scheme: "http", Host: config.PeerAddress}}
	options.AdvertisePeerUrls = options.ListenPeerUrls
	options.InitialCluster = options.InitialClusterFromName(options.Name)
	// The minimum lease is 1.5 election timeouts, rounded up to seconds.
	options.TickMs, options.ElectionMs = 20, 200
	// Segue keeps nothing durable in etcd. This etcd shares a disk with the store and every cache, where
	// an fsync can stall for longer than a lease.
	options.UnsafeNoFsync = true
	options.AutoCompactionMode, options.AutoCompactionRetention = embed.CompactorModeRevision, "10000"
	options.LogLevel = "error"
	server, err := embed.StartEtcd(options)
	if err != nil {
		return fmt.Errorf("start etcd on %s: %w", config.ListenAddress, err)
	}
	defer server.Close()
	select {
	case <-ctx.Done():
		return nil
	case err := <-server.Err():
		return fmt.Errorf("serve etcd: %w", err)
	}
}
