package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// outputFile is a file of an export.
type outputFile struct {
	path  string
	write func(*os.File) error
}

// replaceFiles writes files of one directory under temporary names, and renames none before all are durable. No system
// call renames two files, so each file after the first is replaced by a notice of the interruption until the first has
// its name. If a rename fails, the remaining temporary files stay.
func replaceFiles(files []outputFile) error {
	suffix := fmt.Sprintf(".%08x.partial", rand.Uint32())
	type rename struct {
		file          outputFile
		temporaryPath string
	}
	var renames []rename
	for _, file := range files[1:] {
		notice := outputFile{file.path, func(output *os.File) error {
			return json.NewEncoder(output).Encode(interruptionNotice{suffix})
		}}
		renames = append(renames, rename{notice, file.path + ".notice" + suffix})
	}
	for _, file := range files {
		renames = append(renames, rename{file, file.path + suffix})
	}
	removeTemporaryFiles := func() {
		for _, step := range renames {
			_ = os.Remove(step.temporaryPath)
		}
	}
	for _, step := range renames {
		if err := step.file.writeTemporaryFile(step.temporaryPath); err != nil {
			removeTemporaryFiles()
			return err
		}
	}
	for _, step := range renames {
		if err := os.Rename(step.temporaryPath, step.file.path); err != nil {
			return err
		}
		if err := syncDirectory(filepath.Dir(step.file.path)); err != nil {
			return err
		}
	}
	return nil
}

// interruptionNotice is the content of a schema file while an export replaces its rows.
type interruptionNotice struct {
	TemporarySuffix string `json:"interrupted_export_suffix,omitempty"`
}

func (n interruptionNotice) getError() error {
	if n.TemporarySuffix == "" {
		return nil
	}
	return fmt.Errorf("an export was interrupted while it replaced this file and its rows; "+
		"export again, or complete it by removing the suffix %s from the files beside it", n.TemporarySuffix)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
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
