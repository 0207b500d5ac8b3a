package backup

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	descriptorVersion = 1
	// copyNumberVersion is the version of a descriptor in which a file has a CopyNumber.
	copyNumberVersion = 2
	descriptorSuffix  = ".json.gz"

	completePrefix   = "segue-backups/"
	unfinishedPrefix = "segue-unfinished/"
	filesPrefix      = "segue-files/"
	retiredPrefix    = "segue-retired/"
	pruningPrefix    = "segue-pruning/"
	pruneLockKey     = "segue-prune-lock"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.:-]{0,127}$`)

// ErrDamaged reports a backup that cannot be restored.
var ErrDamaged = errors.New("damaged")

// descriptor is a bucket without a log: its records, and the references of its files.
type descriptor struct {
	Version      int       `json:"version"`
	CreationTime time.Time `json:"creation_time"`
	// OrderTime, if set, replaces CreationTime in the order of the backups, because an earlier one has a later time.
	OrderTime time.Time `json:"order_time,omitzero"`
	ClusterID string    `json:"cluster_id"`
	// Generation is the lowest generation whose binaries run on the restored bucket.
	Generation  uint32   `json:"generation"`
	Collections []string `json:"collections"`
	// Records holds the encoded catalog records, by key.
	Records map[string][]byte `json:"records"`
	Files   []file            `json:"files"`
}

type file struct {
	// Key is the key in a cluster's bucket.
	Key       string `json:"key"`
	SizeBytes uint64 `json:"size_bytes"`
	Checksum  uint32 `json:"checksum"`
	// CopyNumber counts the retired keys of the file in the location.
	CopyNumber uint32 `json:"copy_number,omitempty"`
}

// fileKeyPattern matches the end of each result of formatLocationKey, also while a directory stores that file.
var fileKeyPattern = regexp.MustCompile(`\.[0-9a-f]{8}(\.\d+)?(\.\w+\.partial)?$`)

// formatLocationKey returns the same key in each backup that has the file, until that key is retired.
func (f file) formatLocationKey() string {
	key := fmt.Sprintf("%s%s.%08x", filesPrefix, f.Key, f.Checksum)
	if f.CopyNumber > 0 {
		return fmt.Sprintf("%s.%d", key, f.CopyNumber)
	}
	return key
}

func sumSizes(files []file) (sizeBytes uint64) {
	for _, file := range files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}

func checkName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("the backup name %q does not match %s", name, namePattern)
	}
	return nil
}

func (d *descriptor) encode() ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(writer).Encode(d), writer.Close())
	return buffer.Bytes(), err
}

// decodeDescriptor relies on the checksum of gzip.
func decodeDescriptor(data []byte) (*descriptor, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	if data, err = io.ReadAll(reader); err != nil {
		return nil, err
	}
	decoded := &descriptor{}
	if err := json.Unmarshal(data, decoded); err != nil {
		return nil, err
	}
	if decoded.Version < descriptorVersion || decoded.Version > copyNumberVersion {
		return nil, fmt.Errorf("its version is %d, and this seguectl reads versions %d to %d",
			decoded.Version, descriptorVersion, copyNumberVersion)
	}
	for _, file := range decoded.Files {
		if !fs.ValidPath(file.Key) {
			return nil, fmt.Errorf("it has the invalid key %q", file.Key)
		}
	}
	return decoded, nil
}

// readDescriptor returns objstore.ErrNotFound or ErrDamaged. prefix is completePrefix or unfinishedPrefix.
func (l *Location) readDescriptor(ctx context.Context, prefix, name string) (*descriptor, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	key := prefix + name + descriptorSuffix
	data, err := l.readObject(ctx, key)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("%s has no complete backup %q: %w", l.URL, name, objstore.ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	decoded, err := decodeDescriptor(data)
	if err != nil {
		return nil, fmt.Errorf("backup %q is %w: %s: %w", name, ErrDamaged, key, err)
	}
	return decoded, nil
}

// The values of Summary.State.
const (
	StateComplete   = "complete"
	StateUnfinished = "unfinished"
	StateDamaged    = "damaged"
)

// Summary describes a backup. Scripts depend on its JSON field names.
type Summary struct {
	Name string `json:"name"`
	// State is StateDamaged only if the descriptor is unreadable. VerifyBackup checks the files.
	State        string    `json:"state"`
	CreationTime time.Time `json:"creation_time"`
	ClusterID    string    `json:"cluster_id"`
	Generation   uint32    `json:"generation"`
	Collections  []string  `json:"collections"`
	FileCount    int       `json:"file_count"`
	SizeBytes    uint64    `json:"size_bytes"`

	key       string
	orderTime time.Time
	files     []file
}

func (d *descriptor) summarize(name, state string) Summary {
	return Summary{
		Name: name, State: state, CreationTime: d.CreationTime, ClusterID: d.ClusterID, Generation: d.Generation,
		Collections: append([]string{}, d.Collections...), FileCount: len(d.Files), SizeBytes: sumSizes(d.Files),
		files: d.Files, orderTime: cmp.Or(d.OrderTime, d.CreationTime),
	}
}

// readSummary returns objstore.ErrNotFound for an absent descriptor.
func (l *Location) readSummary(ctx context.Context, prefix, name string) (Summary, error) {
	state := StateComplete
	if prefix == unfinishedPrefix {
		state = StateUnfinished
	}
	decoded, err := l.readDescriptor(ctx, prefix, name)
	if errors.Is(err, ErrDamaged) {
		decoded, state = &descriptor{}, StateDamaged
	} else if err != nil {
		return Summary{}, err
	}
	summary := decoded.summarize(name, state)
	summary.key = prefix + name + descriptorSuffix
	return summary, nil
}

// ListBackups returns the backups, oldest first. A creation stores its complete descriptor before it deletes its
// unfinished one, and the listing has the opposite order, so it has at least one of them.
func (l *Location) ListBackups(ctx context.Context) ([]Summary, error) {
	summaries := []Summary{}
	// names keeps those of the unfinished descriptors, since a listing may not show a new complete one yet.
	names := map[string]bool{}
	for _, prefix := range []string{unfinishedPrefix, completePrefix} {
		sizes, err := l.listSizes(ctx, prefix)
		if err != nil {
			return nil, err
		}
		for key := range sizes {
			name, isDescriptor := strings.CutSuffix(strings.TrimPrefix(key, prefix), descriptorSuffix)
			if isDescriptor && checkName(name) == nil {
				names[name] = true
			}
		}
		for name := range names {
			if summary, err := l.readSummary(ctx, prefix, name); err == nil {
				summaries = append(summaries, summary)
			} else if !errors.Is(err, objstore.ErrNotFound) {
				return nil, err
			}
		}
	}
	slices.SortFunc(summaries, func(left, right Summary) int {
		return cmp.Or(left.orderTime.Compare(right.orderTime), strings.Compare(left.key, right.key))
	})
	return summaries, nil
}
