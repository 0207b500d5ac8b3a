//go:build !linux

package filecache

import "os"

func evictPages(*os.File, []byte) {}

func acquireLease(*os.File) (bool, error) { return false, nil }

func releaseLease(*os.File) {}

func isLeaseBroken(*os.File) bool { return false }

func (m *mapping) readPart(_ []byte, offset, end int) ([]byte, error) { return m.data[offset:end], nil }
