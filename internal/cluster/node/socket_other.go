//go:build !linux

package node

import (
	"net"
	"time"
)

// setUserTimeout does nothing, like gRPC on these systems.
func setUserTimeout(*net.TCPConn, time.Duration) error { return nil }
