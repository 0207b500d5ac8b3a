//go:build !linux

package verify

import (
	"errors"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// limitFileSize needs prlimit(2), which only Linux has.
func limitFileSize(localcluster.Process, uint64) error { return errors.ErrUnsupported }
