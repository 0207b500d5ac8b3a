package admin

import "google.golang.org/grpc"

// GetConnection returns the connection, with its token and TLS settings, for the other services of the public port.
func (c *Client) GetConnection() grpc.ClientConnInterface { return c.connection }
