package unary

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/summerwind/h2spec/config"
	"github.com/summerwind/h2spec/generic"
	"github.com/summerwind/h2spec/hpack"
	"github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"
)

func TestServerPassesH2spec(t *testing.T) {
	address := netip.MustParseAddrPort(startServer(t, Config{}, nil).address)
	settings := &config.Config{
		Host: address.Addr().String(), Port: int(address.Port()), Path: "/", Timeout: 10 * time.Second,
		MaxHeaderLen: 4000, Strict: true,
	}
	for _, group := range []*spec.TestGroup{generic.Spec(), http2.Spec(), hpack.Spec()} {
		group.Test(settings)
		assert.Positive(t, group.PassedCount, group.Name)
		assert.Zero(t, group.FailedCount+group.SkippedCount, group.Name)
	}
}
