// Package emulatortest runs etcd and the object-store emulator inside a test process.
package emulatortest

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const startTimeout = 30 * time.Second

// reserveAddresses returns two loopback addresses that no other test uses until this one ends.
func reserveAddresses(t testing.TB) (first, second string) {
	port, release, err := localcluster.ReservePorts(0)
	require.NoError(t, err)
	t.Cleanup(release)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), net.JoinHostPort("127.0.0.1", strconv.Itoa(port+1))
}

// startService returns when probeURL answers. The service also stops at the end of the test.
func startService(t testing.TB, probeURL string, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, run(ctx)) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	require.Eventually(
		t,
		func() bool { return emulator.CallControl(ctx, http.MethodGet, probeURL, nil, nil) == nil },
		startTimeout,
		10*time.Millisecond,
	)
	return stop
}

// Etcd is a one-member etcd that keeps its address across restarts.
type Etcd struct {
	Address string
	// Stop returns when the server has stopped.
	Stop        func()
	peerAddress string
}

// StartEtcd returns a serving etcd.
func StartEtcd(t *testing.T) *Etcd {
	etcd := &Etcd{Stop: func() {}}
	etcd.Address, etcd.peerAddress = reserveAddresses(t)
	etcd.RestartEmpty(t)
	return etcd
}

// RestartEmpty replaces the server with one that has no data.
func (e *Etcd) RestartEmpty(t *testing.T) {
	e.Stop()
	config := emulator.EtcdConfig{ListenAddress: e.Address, PeerAddress: e.peerAddress, Directory: t.TempDir()}
	e.Stop = startService(
		t,
		"http://"+e.Address+"/health",
		func(ctx context.Context) error { return emulator.RunEtcd(ctx, config) },
	)
}

// StartStore returns the location of an empty bucket. A process can run one store at a time.
func StartStore(t testing.TB) objstore.S3Config {
	directory := t.TempDir()
	config := emulator.StoreConfig{
		Directory: directory,
		Bucket:    "segue",
		AccessKey: "segue",
		SecretKey: "store-secret-0123456789",
	}
	config.ListenAddress, _ = reserveAddresses(t)
	endpoint := "http://" + config.ListenAddress
	startService(
		t,
		endpoint+emulator.StoreControlPath,
		func(ctx context.Context) error { return emulator.RunStore(ctx, config) },
	)
	return objstore.S3Config{
		Endpoint:  endpoint,
		Bucket:    config.Bucket,
		AccessKey: config.AccessKey,
		SecretKey: config.SecretKey,
	}
}
