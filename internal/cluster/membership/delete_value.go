package membership

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// DeleteValue removes a value. It succeeds if the value is absent.
func (c *Client) DeleteValue(ctx context.Context, name string) error {
	_, err := c.runOperation(ctx, c.getExpectedID(), clientv3.OpDelete(valuesPrefix+name))
	return err
}
