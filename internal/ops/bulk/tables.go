package bulk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// This file refuses the table formats whose directories also hold replaced, deleted or uncommitted rows.

// tableMarkers has the format of a table by the path.Match pattern of an entry of its directory.
var tableMarkers = []struct{ pattern, format string }{
	{"_delta_log", "a Delta Lake table"},
	{".hoodie", "a Hudi table"},
	{".hoodie_partition_metadata*", "a Hudi table"},
	{"metadata/v[0-9]*.metadata.json", "an Iceberg table"},
	{"metadata/[0-9][0-9][0-9][0-9][0-9]-*-*-*-*-*.metadata.json", "an Iceberg table"},
	{"_spark_metadata", "the output of a Spark stream"},
}

func newTableError(markerPath, format string) error {
	return fmt.Errorf("%s belongs to %s, whose files include replaced or uncommitted rows; "+
		"write its current rows as plain files to another directory first", markerPath, format)
}

// checkNoTableMarker takes the relative path of a file below an argument.
func checkNoTableMarker(name string) error {
	if strings.HasSuffix(name, ".metadata.json") {
		return newTableError(name, "an Iceberg table")
	}
	for component := range strings.SplitSeq(name, "/") {
		for _, marker := range tableMarkers {
			if isMarker, _ := path.Match(path.Base(marker.pattern), component); isMarker {
				return newTableError(name, marker.format)
			}
		}
	}
	return nil
}

// checkOutsideTable refuses a directory of a table: its root, a partition, or Iceberg's "data".
func (i *importer) checkOutsideTable(ctx context.Context, directory string) (err error) {
	findMarker := i.findRemoteMarker
	if !isRemote(directory) {
		findMarker = findLocalMarker
		if directory, err = filepath.Abs(directory); err != nil {
			return err
		}
		// An absent directory is reported when its file is opened.
		if target, err := filepath.EvalSymlinks(directory); err == nil {
			directory = target
		}
	}
	for directory = strings.TrimSuffix(directory, "/"); !i.checkedDirectories[directory]; {
		i.checkedDirectories[directory] = true
		for _, marker := range tableMarkers {
			if isFound, err := findMarker(ctx, directory+"/", marker.pattern); err != nil {
				return err
			} else if isFound {
				return newTableError(directory+"/"+marker.pattern, marker.format)
			}
		}
		parent, name := path.Split(directory)
		if parent == remoteScheme || name != "data" && !strings.Contains(name, "=") {
			break
		}
		directory = strings.TrimSuffix(parent, "/")
	}
	return nil
}

func findLocalMarker(_ context.Context, directory, pattern string) (bool, error) {
	matches, err := fs.Glob(os.DirFS(directory), pattern)
	return len(matches) > 0, err
}

// findRemoteMarker reports no marker where the credentials allow no listing, as outside of the imported prefix.
func (i *importer) findRemoteMarker(ctx context.Context, directory, pattern string) (bool, error) {
	store, prefix, err := i.remote.locateObject(ctx, directory)
	if err != nil {
		return false, err
	}
	start, limit := pattern+"/", 1
	if index := strings.IndexAny(pattern, "*["); index >= 0 {
		start, limit = pattern[:index], 0
	}
	objects, err := objstore.List(ctx, store, prefix+start, "", limit)
	if errors.Is(err, objstore.ErrRejected) {
		return false, nil
	}
	return slices.ContainsFunc(objects, func(object objstore.ObjectInfo) bool {
		isMatch, _ := path.Match(pattern, strings.TrimPrefix(object.Key, prefix))
		return isMatch || limit == 1
	}), err
}
