package node

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// lockIDFileName holds a random value that identifies a cache directory.
const lockIDFileName = "lock-id"

// listLockIDs returns the value of LogOwner.lock_ids for a process that has locked its cache directory and listens at
// address. It omits a resource that it cannot identify. The random ID lets every process recognize its own entries.
func listLockIDs(config Config, address net.Addr) []uint64 {
	lockIDs := []uint64{mathrand.Uint64()}
	addLock := func(name string, err error) {
		if err == nil {
			digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", config.ID, name))
			lockIDs = append(lockIDs, binary.BigEndian.Uint64(digest[:]))
		}
	}
	addLock(identifyDirectory(config.CacheDirectory))
	addLock(identifyPort(address))
	return lockIDs
}

// identifyDirectory returns a name that outlasts a reboot. A copy of the directory's files has another inode.
func identifyDirectory(directory string) (string, error) {
	path := filepath.Join(directory, lockIDFileName)
	value, err := os.ReadFile(path)
	if len(value) == 0 {
		value = []byte(rand.Text())
		err = os.WriteFile(path, value, 0o600)
	}
	var status syscall.Stat_t
	err = errors.Join(err, syscall.Stat(directory, &status))
	return fmt.Sprintf("directory %d %s", status.Ino, value), err
}

// identifyPort returns a name that outlasts the loss of the cache directory. It fails on other systems than Linux.
func identifyPort(address net.Addr) (string, error) {
	hostname, hostnameError := os.Hostname()
	bootID, bootError := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceError := os.Readlink("/proc/self/ns/net")
	name := fmt.Sprintf("port %s %s %s %s", hostname, bootID, namespace, address)
	return name, errors.Join(hostnameError, bootError, namespaceError)
}
