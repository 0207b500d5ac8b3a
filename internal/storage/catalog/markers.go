package catalog

import (
	"crypto/sha256"
	"fmt"
)

// A marker is a text object that decides whether a node starts. Earlier releases ignore it.
const (
	// MarkersPrefix is below a prefix that the bucket policy of each release allows.
	MarkersPrefix = "trim/markers/"
	// NamedMarkerKey shows that the bucket has had objects under BucketNamesPrefix.
	NamedMarkerKey = MarkersPrefix + "named"
	// AcceptedMarkerKey is an operator's consent to one start without those objects.
	AcceptedMarkerKey = MarkersPrefix + "accepted"
)

// FormatUnsafeMarkerKey returns the key of the proof that the store at endpoint is unsafe. It has the endpoint, so it
// stops no node that avoids a faulty gateway, or that uses a copy in another store.
func FormatUnsafeMarkerKey(endpoint string) string {
	digest := sha256.Sum256([]byte(endpoint))
	return fmt.Sprintf("%sunsafe-%x", MarkersPrefix, digest[:8])
}
