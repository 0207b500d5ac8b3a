//go:build !linux

package scheduler

// readProcFile returns nil, because only Linux has the files of newHostProbe.
func readProcFile(uintptr, []byte) []byte { return nil }
