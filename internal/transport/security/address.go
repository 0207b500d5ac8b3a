package security

import (
	"net"
	"net/netip"
)

// IsLoopbackAddress reports whether a HOST:PORT address is reachable only from this machine. It resolves
// no name, so the only host name that qualifies is localhost.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
