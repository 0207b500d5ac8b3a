// Package paging tells the kernel how a search reads memory. A failure costs only speed, so nothing
// returns an error. journal/search-memory.md has the measurements.
package paging

// HugePageBytes is the size of a huge page.
const HugePageBytes = 2 << 20
