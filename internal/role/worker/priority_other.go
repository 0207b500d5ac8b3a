//go:build !linux

package worker

// runAtLowerPriority runs job at normal priority, because only Linux has a nice value per thread.
func runAtLowerPriority(_ int, job func()) { job() }
