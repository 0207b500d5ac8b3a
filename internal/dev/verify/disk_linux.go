package verify

import (
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// limitFileSize sets the soft RLIMIT_FSIZE of a process. Unlike a small file system, it needs no root.
func limitFileSize(process localcluster.Process, limitBytes uint64) error {
	if !process.IsRunning() {
		return nil
	}
	var limit unix.Rlimit
	if err := unix.Prlimit(process.PID, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = min(limitBytes, limit.Max)
	return unix.Prlimit(process.PID, unix.RLIMIT_FSIZE, &limit, nil)
}
