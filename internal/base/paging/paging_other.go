//go:build !linux

package paging

// RequestHugePages does nothing on this system.
func RequestHugePages([]byte) {}

// MarkCold does nothing on this system.
func MarkCold([]byte) {}

// DisableReadahead does nothing on this system.
func DisableReadahead([]byte) {}
