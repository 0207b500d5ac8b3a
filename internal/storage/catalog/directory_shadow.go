package catalog

import (
	"context"

	"github.com/segue-db/segue/api/seguepb"
)

// ReadCurrentDirectory is ReadDirectory, but returns a *Damage if the directory is older than its shadow.
func (c *Catalog) ReadCurrentDirectory(ctx context.Context) (*seguepb.Directory, error) {
	return readCurrent[*seguepb.Directory](ctx, c, directoryLocation)
}

// ReadCurrentCluster is ReadCluster, but returns a *Damage if the record is older than its shadow.
func (c *Catalog) ReadCurrentCluster(ctx context.Context) (*seguepb.ClusterRecord, error) {
	return readCurrent[*seguepb.ClusterRecord](ctx, c, clusterLocation)
}

func readCurrent[R Record](ctx context.Context, c *Catalog, at location) (record R, err error) {
	stored, damage, err := c.check(ctx, at, newRecord(at.kind), true)
	switch {
	case damage != nil:
		return record, damage
	case err != nil:
		return record, err
	case stored.etag == "":
		return readExisting[R](ctx, c, at)
	}
	return stored.record.(R), nil
}
