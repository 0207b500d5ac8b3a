package readcodec

import (
	"strings"

	"github.com/segue-db/segue/api/seguepb"
)

// IsShardUnserved reports whether the node of response is loading a shard of the request, lacks it, or has a stale
// replica of it. Other reads of that shard would fail too, unlike after any other READ_ERROR_UNAVAILABLE. The messages
// are part of the protocol, because released nodes have no error code for this.
func IsShardUnserved(response *seguepb.ReadResponse) bool {
	message := response.GetErrorMessage()
	return response.GetError() == seguepb.ReadError_READ_ERROR_UNAVAILABLE &&
		(strings.Contains(message, ": does not serve shard ") || strings.HasSuffix(message, " is stale"))
}
