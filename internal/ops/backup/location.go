// Package backup copies snapshots of a whole cluster to another bucket or a directory, and restores them into an empty
// bucket. docs/formats/backup.md describes a location.
package backup

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// Location holds any number of backups, which share their files.
type Location struct {
	// URL is the argument of OpenLocation, without a final slash.
	URL string
	// OnNotice, if set, receives what the operator should know of a command that continues. Calls may be concurrent.
	OnNotice func(message string)
	store    objstore.Store
	// prefix precedes every key in store.
	prefix string
}

// NewLocation returns the location at the top of store. locationURL only identifies it.
func NewLocation(locationURL string, store objstore.Store) *Location {
	return &Location{URL: locationURL, store: store}
}

// NewDirectoryLocation returns the location in the directory with an absolute path.
func NewDirectoryLocation(path string) *Location {
	return NewLocation("file://"+path, directoryStore{path})
}

// OpenLocation accepts s3://BUCKET/PREFIX, for which s3 has the other settings, and file:///PATH.
func OpenLocation(ctx context.Context, locationURL string, s3 objstore.S3Config) (*Location, error) {
	location := &Location{URL: strings.TrimRight(locationURL, "/")}
	parsed, err := url.Parse(location.URL)
	isPlain := err == nil && parsed.User == nil && !strings.ContainsAny(locationURL, "?#")
	switch {
	case isPlain && parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "":
		location.store = directoryStore{parsed.Path}
	case isPlain && parsed.Scheme == "s3" && parsed.Host != "":
		s3.Bucket, location.prefix = parsed.Host, strings.TrimPrefix(parsed.Path+"/", "/")
		s3.IdleTimeout = IdleTimeout
		store, err := objstore.NewS3(s3)
		if err != nil {
			return nil, err
		}
		location.store = location.limitRetries(store)
	default:
		return nil, fmt.Errorf("the location is %q, expected s3://BUCKET/PREFIX or file:///PATH", locationURL)
	}
	// Later requests are retried for minutes, so an unreachable store must be reported here.
	if _, err := location.store.List(ctx, location.prefix+completePrefix, "", 1); err != nil {
		return nil, fmt.Errorf("%s: %w", location.URL, err)
	}
	return location, nil
}

func (l *Location) reportNotice(format string, arguments ...any) {
	if l.OnNotice != nil {
		l.OnNotice(fmt.Sprintf(format, arguments...))
	}
}

func (l *Location) readObject(ctx context.Context, key string) ([]byte, error) {
	data, _, err := objstore.Read(ctx, l.store, l.prefix+key)
	return data, err
}

// createObject returns objstore.ErrPreconditionFailed if key has other data.
func (l *Location) createObject(ctx context.Context, key string, data []byte) error {
	_, err := objstore.Write(ctx, l.store, l.prefix+key, data, objstore.PutOptions{})
	return err
}

func (l *Location) deleteObject(ctx context.Context, key string) error {
	return objstore.Delete(ctx, l.store, l.prefix+key)
}

// listSizes returns the size of each object with prefix, by key.
func (l *Location) listSizes(ctx context.Context, prefix string) (map[string]uint64, error) {
	objects, err := objstore.List(ctx, l.store, l.prefix+prefix, "", 0)
	sizes := map[string]uint64{}
	for _, object := range objects {
		sizes[strings.TrimPrefix(object.Key, l.prefix)] = uint64(object.SizeBytes)
	}
	return sizes, err
}
