package shard

import "github.com/segue-db/segue/internal/storage/filecache"

// runGuarded must enclose every goroutine's access to the replica's files, since any of them can be unreadable.
func (r *Replica) runGuarded(job func() error) error { return filecache.RunGuarded(job, r.files) }

func (r *Replica) mergeIndexesGuarded() (byteCount int) {
	// Config.OnDamage receives the only possible error.
	_ = r.runGuarded(func() error {
		byteCount = r.MergeIndexes()
		return nil
	})
	return byteCount
}
