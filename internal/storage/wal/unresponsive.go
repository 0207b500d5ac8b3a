package wal

// IsOwnerUnresponsive reports whether the log's last read index came from the bucket. Such a read index does not show
// that the owner refuses a damaged log. It does not block.
func (c *Client) IsOwnerUnresponsive(log uint32) bool {
	return c.getLog(log).route.Load().unresponsive.Load()
}
