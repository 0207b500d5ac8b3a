//go:build !linux

package memory

func readUsage() Usage {
	return Usage{LimitBytes: Unlimited, AvailableBytes: Unlimited, MappableBytes: Unlimited}
}

func readPools() (pools []pool, ownBytes int64) { return nil, 0 }
