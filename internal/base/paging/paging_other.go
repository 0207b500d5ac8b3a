//go:build !linux

package paging

// RequestHugePages does nothing on this system.
func RequestHugePages([]byte) {}

// MarkRarelyRead does nothing on this system.
func MarkRarelyRead([]byte) {}
