//go:build race

package maintenance

import (
	"runtime"
	"testing"
)

// Go 1.26's race detector crashes if two threads fire the timers of one synctest bubble (journal/log/log-takeover.md).
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
