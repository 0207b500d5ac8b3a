//go:build !linux

package filecache

import (
	"math"
	"os"
)

func readMemoryLimit() uint64 { return math.MaxUint64 }

func evictPages(*os.File, []byte) {}
