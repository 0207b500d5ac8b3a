// Package precondition carries the conditions of a catalog call from a proxy to the leading coordinator. They are
// gRPC metadata, because a coordinator of d58eb88 ignores unknown metadata and refuses unknown request fields.
// The package also holds the stall of a REST request, which is a condition of both catalog calls and writes.
package precondition

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"
)

// The metadata keys.
const (
	// TokenKey holds a token of the leader, or PlaceholderToken. A leader that does not accept it answers ABORTED,
	// with a new token under this key in the trailer.
	TokenKey = "segue-edit-token"
	// AttemptedTokenKey holds the token of the call's first attempt with an unknown outcome.
	AttemptedTokenKey = "segue-attempted-token"
	// StallDurationKey holds the time since which the call's REST client may have abandoned it, as a Go duration.
	StallDurationKey = "segue-stall-duration"
	// CollectionIDKey holds the ID that the name of a drop must have, or 0 for a name that was free.
	CollectionIDKey = "segue-collection-id"
	// CollectionNameKey holds the name that the collection of a rename must have.
	CollectionNameKey = "segue-collection-name"
	// RecordRevisionKey holds the revision that the record of an altered collection must have.
	RecordRevisionKey = "segue-record-revision"
	// ProxyTimeKey holds the proxy's Unix time in milliseconds. It is not in the request, whose hash identifies a resend.
	ProxyTimeKey = "segue-proxy-time"
)

// PlaceholderToken requests the first token of a call.
const PlaceholderToken = "none"

// AppendValue returns a context whose outgoing calls have value under key.
func AppendValue[Value string | uint64](ctx context.Context, key string, value Value) context.Context {
	return metadata.AppendToOutgoingContext(ctx, key, fmt.Sprint(value))
}

// GetValue returns the value of key in an incoming call, or "".
func GetValue(ctx context.Context, key string) string {
	return cmp.Or(metadata.ValueFromIncomingContext(ctx, key)...)
}

// AcceptsValue reports whether an incoming call has actual under key, or lacks the key.
func AcceptsValue[Value string | uint64](ctx context.Context, key string, actual Value) bool {
	expected := GetValue(ctx, key)
	return expected == "" || expected == fmt.Sprint(actual)
}
