//go:build !linux

package memory

func readUsage() Usage {
	return Usage{LimitBytes: Unlimited, AvailableBytes: Unlimited, MappableBytes: Unlimited}
}

func readPools() []pool { return nil }
