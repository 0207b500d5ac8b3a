package bulk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// outputFile is a file of an export.
type outputFile struct {
	path  string
	write func(*os.File) error
}

// replaceFiles writes files of one directory under temporary names, and renames none before all are durable.
// The first file is renamed last.
func replaceFiles(files []outputFile) error {
	suffix := fmt.Sprintf(".%08x.partial", rand.Uint32())
	for _, file := range files {
		defer os.Remove(file.path + suffix)
		if err := file.writeTemporaryFile(file.path + suffix); err != nil {
			return err
		}
	}
	for _, file := range slices.Backward(files) {
		if err := os.Rename(file.path+suffix, file.path); err != nil {
			return err
		}
	}
	directory, err := os.Open(filepath.Dir(files[0].path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// writeTemporaryFile creates and syncs temporaryPath, with the permissions of the file that it will replace.
func (f outputFile) writeTemporaryFile(temporaryPath string) error {
	mode, isReplacement := os.FileMode(0o666), false
	if info, err := os.Stat(f.path); err == nil {
		mode, isReplacement = info.Mode(), true
	}
	if !mode.IsRegular() {
		return fmt.Errorf("%s has mode %s, expected a regular file", f.path, mode)
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode.Perm())
	if err != nil {
		return err
	}
	defer file.Close()
	if isReplacement {
		// The umask can have removed permissions.
		if err := file.Chmod(mode.Perm()); err != nil {
			return err
		}
	}
	if err := f.write(file); err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
