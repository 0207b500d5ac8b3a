package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/ingest/vectorfile"
)

// This file turns the arguments of an import into files.

const successMarker = "_SUCCESS"

// directoryMarkerSuffix ends the name of the empty object that Amazon EMR stores for a directory.
const directoryMarkerSuffix = "_$folder$"

var digitsPattern = regexp.MustCompile(`[0-9]+`)

// expandPaths replaces each directory and each S3 prefix of options.Paths with its data files, and each set of NumPy
// columns with its first file.
func (i *importer) expandPaths(ctx context.Context) error {
	var paths []string
	for _, argument := range i.options.Paths {
		expanded, err := i.listArgument(ctx, argument)
		directory := strings.TrimSuffix(argument, "/") + "/"
		if slices.Equal(expanded, []string{argument}) {
			directory, _ = filepath.Split(argument)
		}
		if err == nil {
			err = i.checkOutsideTable(ctx, directory)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", argument, err)
		}
		for _, path := range expanded {
			i.pathDepths[path] = max(i.pathDepths[path], strings.Count(strings.TrimPrefix(path, directory), "/"))
		}
		paths = append(paths, expanded...)
	}
	if len(paths) == 0 {
		return errors.New("no input file is named")
	}
	i.options.Paths = nil
	for len(paths) > 0 {
		count, err := i.countColumnFiles(ctx, paths)
		if err != nil {
			return err
		}
		if count > 0 {
			i.columnPaths[paths[0]] = paths[:count]
		}
		i.options.Paths, paths = append(i.options.Paths, paths[0]), paths[max(count, 1):]
	}
	return nil
}

func (i *importer) listArgument(ctx context.Context, argument string) ([]string, error) {
	if isRemote(argument) {
		return i.remote.listObjects(ctx, argument)
	}
	if info, err := os.Stat(argument); err != nil || !info.IsDir() {
		// A shell pattern also matches the markers.
		if err == nil &&
			(filepath.Base(argument) == successMarker || strings.HasSuffix(argument, directoryMarkerSuffix)) {
			return nil, nil
		}
		return []string{argument}, nil
	}
	var names []string
	err := fs.WalkDir(os.DirFS(argument), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return selectDataFiles(strings.TrimSuffix(argument, "/")+"/", names)
}

// selectDataFiles returns prefix plus each of names, a directory's files, that holds rows. As in Spark and Hive, a name
// that starts with "_" or "." does not, unless it is that of a partition. Numbers within names are ordered by value.
func selectDataFiles(prefix string, names []string) (paths []string, err error) {
	for _, name := range names {
		if err := checkNoTableMarker(name); err != nil {
			return nil, err
		}
		components := strings.Split(name, "/")
		for index, component := range components {
			marker := strings.Join(append(components[:index:index], successMarker), "/")
			if component == "_temporary" && !slices.Contains(names, marker) {
				return nil, fmt.Errorf(
					"%s exists and %s does not, so the job that writes the directory has not finished",
					name,
					marker,
				)
			}
		}
		isHidden := func(component string) bool {
			return strings.HasPrefix(component, ".") || strings.HasSuffix(component, directoryMarkerSuffix) ||
				strings.HasPrefix(component, "_") && !strings.Contains(component, "=")
		}
		// A NumPy file has the name of its field.
		isColumn := strings.HasPrefix(components[len(components)-1], "_") && strings.HasSuffix(name, ".npy")
		if isColumn {
			components = components[:len(components)-1]
		}
		if !slices.ContainsFunc(components, isHidden) && !strings.HasSuffix(name, definitionSuffix) {
			paths = append(paths, prefix+name)
		}
	}
	if len(paths) == 0 {
		return nil, errors.New("it holds no data file")
	}
	padNumbers := func(path string) string {
		return digitsPattern.ReplaceAllStringFunc(
			path,
			func(digits string) string { return fmt.Sprintf("%020s", digits) },
		)
	}
	sortKeys := map[string]string{}
	for _, path := range paths {
		sortKeys[path] = padNumbers(path)
	}
	slices.SortFunc(paths, func(left, right string) int {
		return cmp.Or(strings.Compare(sortKeys[left], sortKeys[right]), strings.Compare(left, right))
	})
	return paths, nil
}

// countColumnFiles returns how many of the first paths are the columns of one table, or 0. Those are adjacent NumPy
// files of one directory, of which at least one has a single axis. Without such a file, each has further rows.
func (i *importer) countColumnFiles(ctx context.Context, paths []string) (int, error) {
	count, hasScalars := 0, false
	for ; count < len(paths) && filepath.Dir(paths[count]) == filepath.Dir(paths[0]); count++ {
		if format, _ := resolveImportFormat(i.options.Format, paths[count]); format != NumPy {
			break
		}
		isScalar, isKnown := i.scalarPaths[paths[count]]
		if !isKnown {
			header, err := i.readHeader(ctx, paths[count])
			if err != nil {
				return 0, fmt.Errorf("%s: %w", paths[count], err)
			}
			isScalar = vectorfile.HasOneAxis(header)
			i.scalarPaths[paths[count]] = isScalar
		}
		hasScalars = hasScalars || isScalar
	}
	if !hasScalars || count < 2 {
		return 0, nil
	}
	return count, nil
}

func (i *importer) readHeader(ctx context.Context, path string) ([]byte, error) {
	header := make([]byte, 1024)
	if isRemote(path) {
		byteCount, err := i.remote.readRange(ctx, path, 0, header)
		return header[:byteCount], err
	}
	file, _, err := openRegularFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The file's reader reports a failure.
	byteCount, _ := file.ReadAt(header, 0)
	return header[:byteCount], nil
}
