package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// partialSuffix ends the name of a file that is being written.
const partialSuffix = ".partial"

// directoryStore is an objstore.Store of immutable objects in a directory. It has no ETags.
type directoryStore struct{ path string }

func convertFileError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", objstore.ErrNotFound, err)
	case errors.Is(err, fs.ErrExist):
		return fmt.Errorf("%w: %w", objstore.ErrPreconditionFailed, err)
	}
	return fmt.Errorf("%w: %w", objstore.ErrRejected, err)
}

func (s directoryStore) Get(_ context.Context, key string) ([]byte, string, error) {
	data, err := os.ReadFile(filepath.Join(s.path, key))
	return data, "", convertFileError(err)
}

func (s directoryStore) GetRange(_ context.Context, key string, offset int64, buffer []byte) (int, error) {
	file, err := os.Open(filepath.Join(s.path, key))
	if err != nil {
		return 0, convertFileError(err)
	}
	defer file.Close()
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, convertFileError(err)
}

// Put returns when the file and its directories within the location are on the disk.
func (s directoryStore) Put(_ context.Context, key string, data []byte, _ objstore.PutOptions) (string, error) {
	path := filepath.Join(s.path, key)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", convertFileError(err)
	}
	partialPath := path + "." + rand.Text() + partialSuffix
	defer os.Remove(partialPath)
	err := os.WriteFile(partialPath, data, 0o600)
	if err == nil {
		err = syncPath(partialPath)
	}
	if err == nil {
		// Unlike a rename, a link fails if the key exists.
		err = os.Link(partialPath, path)
	}
	for level := 0; err == nil && level <= strings.Count(key, "/"); level++ {
		path = filepath.Dir(path)
		err = syncPath(path)
	}
	return "", convertFileError(err)
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s directoryStore) Delete(_ context.Context, key string) error {
	path := filepath.Join(s.path, key)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return convertFileError(err)
	}
	return convertFileError(syncPath(filepath.Dir(path)))
}

// List requires a prefix that ends with a slash. It follows symbolic links, as the other methods do.
func (s directoryStore) List(_ context.Context, prefix, startAfter string, limit int) ([]objstore.ObjectInfo, error) {
	walker := directoryWalker{root: s.path, keysByTarget: map[string]string{}}
	if err := walker.visitKey(strings.TrimSuffix(prefix, "/"), ""); err != nil {
		return nil, fmt.Errorf("%w: %w", objstore.ErrRejected, err)
	}
	objects := slices.DeleteFunc(
		walker.objects,
		func(object objstore.ObjectInfo) bool { return object.Key <= startAfter },
	)
	slices.SortFunc(objects, func(left, right objstore.ObjectInfo) int { return strings.Compare(left.Key, right.Key) })
	if limit > 0 {
		objects = objects[:min(limit, len(objects))]
	}
	return objects, nil
}

// directoryWalker refuses two keys of one file, because the deletion of one would remove both.
type directoryWalker struct {
	root string
	// keysByTarget has the visited keys by their paths without symbolic links.
	keysByTarget map[string]string
	objects      []objstore.ObjectInfo
}

// visitKey skips what is deleted meanwhile. parentTarget is the resolved path of key's directory, or empty.
func (w *directoryWalker) visitKey(key, parentTarget string) error {
	path := filepath.Join(w.root, key)
	info, err := os.Lstat(path)
	if err != nil {
		return ignoreAbsence(err)
	}
	target := filepath.Join(parentTarget, info.Name())
	if parentTarget == "" || info.Mode()&fs.ModeSymlink != 0 {
		if target, err = filepath.EvalSymlinks(path); err == nil {
			info, err = os.Stat(target)
		}
		if err != nil {
			return fmt.Errorf("resolve %s: %w", path, err)
		}
	}
	if other, isVisited := w.keysByTarget[target]; isVisited {
		return fmt.Errorf("%s and %s both lead to %s; remove one symbolic link", other, key, target)
	}
	w.keysByTarget[target] = key
	if !info.IsDir() {
		w.objects = append(w.objects, objstore.ObjectInfo{Key: key, SizeBytes: info.Size()})
		return nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return ignoreAbsence(err)
	}
	for _, entry := range entries {
		// Only root may read this directory at the top of a file system.
		if entry.Name() == "lost+found" {
			continue
		}
		if err := w.visitKey(key+"/"+entry.Name(), target); err != nil {
			return err
		}
	}
	return nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
