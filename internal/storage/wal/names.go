package wal

import (
	"cmp"
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// NameCache is a proxy's copy of the names of collections. Its methods must not block.
type NameCache interface {
	// GetDirectoryHeader returns the epoch and revision of the copy, which never decrease. It is not nil.
	GetDirectoryHeader() *seguepb.RecordHeader
	// ApplyDirectory adopts the collections and aliases of directory, unless the copy is as new.
	ApplyDirectory(directory *seguepb.Directory)
}

// IsNewerDirectory reports whether the directory with header follows the one with other. The epoch comes
// first, because a new leader may continue from a restored directory with a lower revision.
func IsNewerDirectory(header, other *seguepb.RecordHeader) bool {
	epochOrder := cmp.Compare(header.GetEpoch(), other.GetEpoch())
	return cmp.Or(epochOrder, cmp.Compare(header.GetRevision(), other.GetRevision())) > 0
}

// SetNameCache makes every later ReadIndex update cache before it returns. The cache then reflects each change
// whose barrier on that log had completed before the call.
func (c *Client) SetNameCache(cache NameCache) { c.nameCache.Store(&cache) }

// AreNamesFresh reports whether the name cache has been updated by a read index that was requested less than
// MaxStaleness ago. It does not block.
func (c *Client) AreNamesFresh() bool { return c.GetNameAge() < MaxStaleness }

// GetNameAge returns the time since the request of a read index that has updated the name cache, and at least
// MaxStaleness if there is none. It does not block.
func (c *Client) GetNameAge() time.Duration {
	return MaxStaleness + c.config.Clock() - time.Duration(c.namesExpiry.Load())
}

// ReadNames updates the name cache from the bucket. Concurrent callers share one request.
func (c *Client) ReadNames(ctx context.Context) error {
	_, err := c.directoryReads.getResult(ctx)
	return err
}

func (c *Client) fetchDirectory() (struct{}, error) {
	ctx, cancel := context.WithTimeout(c.ctx, readIndexTimeout)
	defer cancel()
	directory, err := c.config.Catalog.ReadDirectory(ctx)
	if err == nil {
		c.applyNames(directory)
	}
	return struct{}{}, err
}

// getKnownDirectory returns nil in a process without a name cache.
func (c *Client) getKnownDirectory() *seguepb.RecordHeader {
	if cache := c.nameCache.Load(); cache != nil {
		return (*cache).GetDirectoryHeader()
	}
	return nil
}

// applyNames accepts nil, which an owner returns if its directory is not newer.
func (c *Client) applyNames(directory *seguepb.Directory) {
	if cache := c.nameCache.Load(); cache != nil && directory != nil {
		(*cache).ApplyDirectory(directory)
	}
}

// findNewerNames returns the owner's names if they are newer than known, and otherwise nil. A nil known asks
// for none.
func (v *directoryView) findNewerNames(known *seguepb.RecordHeader) *seguepb.Directory {
	names := v.latest.Load().names
	if known == nil || !IsNewerDirectory(names.GetHeader(), known) {
		return nil
	}
	return names
}
