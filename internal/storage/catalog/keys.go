package catalog

import (
	"crypto/rand"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// The keys and prefixes at the top of the bucket.
const (
	ClusterKey        = "cluster"
	DirectoryKey      = "directory"
	AutoIDKey         = "auto-id"
	NameHistoryKey    = "name-history"
	CallHistoryKey    = "call-history"
	AccessKey         = "access"
	LogsPrefix        = "logs/"
	CollectionsPrefix = "collections/"
	// ShadowsPrefix precedes the key of a record in the key of its shadow, a second copy for repairs.
	ShadowsPrefix = "shadows/"
	// BucketNamesPrefix precedes each name under which nodes have used the bucket. A copy keeps those of its original.
	BucketNamesPrefix = "bucket-names/"
)

// FormatLogPrefix returns the prefix of a log's chunks.
func FormatLogPrefix(log uint32) string { return fmt.Sprintf("%s%d/", LogsPrefix, log) }

// FormatChunkKey returns the key of a chunk. Key order is sequence order.
func FormatChunkKey(log uint32, sequence uint64) string {
	return formatSequenceKey(FormatLogPrefix(log), sequence)
}

// ParseChunkKey returns the sequence of a chunk's key.
func ParseChunkKey(key string) (sequence uint64, err error) {
	return strconv.ParseUint(path.Base(key), 10, 64)
}

// FormatTrimKey returns the key of a log's trim point.
func FormatTrimKey(log uint32) string { return fmt.Sprintf("trim/%d", log) }

// FormatCollectionPrefix returns the prefix of all objects of a collection.
func FormatCollectionPrefix(collectionID uint64) string {
	return fmt.Sprintf("%s%d/", CollectionsPrefix, collectionID)
}

// ParseCollectionID returns the collection of a key, or 0.
func ParseCollectionID(key string) uint64 {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, CollectionsPrefix), "/")
	collectionID, err := strconv.ParseUint(name, 10, 64)
	if err != nil || !strings.HasPrefix(key, FormatCollectionPrefix(collectionID)) {
		return 0
	}
	return collectionID
}

// FormatCollectionKey returns the key of a collection's record.
func FormatCollectionKey(collectionID uint64) string {
	return FormatCollectionPrefix(collectionID) + "record"
}

// FormatManifestKey returns the key of a shard's manifest.
func FormatManifestKey(collectionID uint64, shardID uint32) string {
	return fmt.Sprintf("%s%d", formatManifestPrefix(collectionID), shardID)
}

func formatManifestPrefix(collectionID uint64) string {
	return FormatCollectionPrefix(collectionID) + "manifests/"
}

// ParseManifestKey returns the shard of a manifest's key.
func ParseManifestKey(key string) (shardID uint32, isManifest bool) {
	parsed, err := strconv.ParseUint(path.Base(key), 10, 32)
	return uint32(parsed), err == nil && key == FormatManifestKey(ParseCollectionID(key), uint32(parsed))
}

// FormatDataPrefix returns the prefix of a collection's immutable files.
func FormatDataPrefix(collectionID uint64) string {
	return FormatCollectionPrefix(collectionID) + "data/"
}

// NewAttemptID returns a unique name for one execution of a task.
func NewAttemptID(epoch uint64) string {
	return fmt.Sprintf("%d-%s", epoch, strings.ToLower(rand.Text()[:16]))
}

// IsAttemptOfEpoch reports whether the coordinator of epoch has created attemptID.
func IsAttemptOfEpoch(attemptID string, epoch uint64) bool {
	return strings.HasPrefix(attemptID, fmt.Sprintf("%d-", epoch))
}

// RehearsalSuffix ends the key of each output of a rehearsal, which no record references.
const RehearsalSuffix = ".rehearsal"

// FormatDataKey returns the key of a task's output. suffix is unique in the attempt and has no slash.
func FormatDataKey(collectionID uint64, attemptID, suffix string) string {
	return FormatDataPrefix(collectionID) + attemptID + "-" + suffix
}

// ParseDataKey returns the attempt that wrote a data file, and its coordinator's epoch.
func ParseDataKey(key string) (epoch uint64, attemptID string, err error) {
	parts := strings.SplitN(path.Base(key), "-", 3)
	if len(parts) != 3 {
		return 0, "", fmt.Errorf("key %q does not name a data file", key)
	}
	epoch, err = strconv.ParseUint(parts[0], 10, 64)
	return epoch, parts[0] + "-" + parts[1], err
}

// NewFileReference describes the object data stored under key.
func NewFileReference(key string, kind format.Kind, version format.Version, data []byte) *seguepb.FileReference {
	return &seguepb.FileReference{
		Key:       key,
		Kind:      uint32(kind),
		Version:   version,
		SizeBytes: uint64(len(data)),
		Checksum:  format.Checksum(data),
	}
}

// ListSegmentFiles returns a segment's data and index files.
func ListSegmentFiles(segment *seguepb.Segment) []*seguepb.FileReference {
	files := append([]*seguepb.FileReference(nil), segment.GetFiles()...)
	for _, index := range segment.GetIndexes() {
		files = append(files, index.GetFile())
	}
	return files
}

// ListFiles returns every segment, index and tombstone file of contents.
func ListFiles(contents *seguepb.ShardContents) []*seguepb.FileReference {
	var files []*seguepb.FileReference
	for _, segment := range contents.GetSegments() {
		files = append(files, ListSegmentFiles(segment)...)
	}
	for _, tombstones := range contents.GetTombstoneFiles() {
		files = append(files, tombstones.GetFile())
	}
	return files
}
