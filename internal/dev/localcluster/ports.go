package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"time"
)

// Offsets from Config.BasePort.
const (
	balancerPort = iota
	storePort
	etcdPort
	etcdPeerPort
	relayPort
	firstNodePort = 10
)

// Offsets from a node's first port.
const (
	peerPort = iota
	httpPort
	publicPort
	advertisedPort
	dialProxyPort
	portsPerNode
)

func getPortCount(nodeCount int) int { return firstNodePort + nodeCount*portsPerNode }

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkAddressFree dials instead of listening, because a process that another goroutine forks meanwhile would
// keep the listener open until its exec.
func checkAddressFree(address string) error {
	connection, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return nil
	}
	connection.Close()
	return fmt.Errorf("%s: %w; choose another base port", address, syscall.EADDRINUSE)
}

// ReservePorts returns a base port for a cluster of up to nodeCount nodes, the nodes that an upgrade
// adds included. No other call, in any process, returns an overlapping range before release.
func ReservePorts(nodeCount int) (basePort int, release func(), err error) {
	// The blocks are below the ephemeral ports. A listener on port lockPort+n reserves block n.
	const lockPort, firstPort, blockSize, totalBlockCount = 10000, 10100, 100, 89
	blockCount := (getPortCount(nodeCount) + blockSize - 1) / blockSize
	// Aligned ranges of one size leave no gaps between them.
	for _, rangeIndex := range rand.Perm(totalBlockCount / blockCount) {
		firstBlock := rangeIndex * blockCount
		var locks []net.Listener
		release = func() {
			for _, lock := range locks {
				lock.Close()
			}
		}
		for block := range blockCount {
			if lock, err := net.Listen("tcp", formatAddress(lockPort+firstBlock+block)); err == nil {
				locks = append(locks, lock)
			}
		}
		basePort = firstPort + firstBlock*blockSize
		free := len(locks) == blockCount
		for port := basePort; free && port < basePort+blockCount*blockSize; port++ {
			free = checkAddressFree(formatAddress(port)) == nil
		}
		if free {
			return basePort, release, nil
		}
		release()
	}
	return 0, nil, fmt.Errorf(
		"no free port range for %d nodes between %d and %d",
		nodeCount,
		firstPort,
		firstPort+totalBlockCount*blockSize,
	)
}
