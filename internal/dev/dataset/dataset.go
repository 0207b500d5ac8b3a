// Package dataset provides the vectors of benchmarks and tests: a seeded synthetic distribution, and
// .fvecs and .npy files.
package dataset

import (
	"runtime"
	"sync"
)

// Anywhere is the region of a query that follows the distribution of the rows.
const Anywhere = -1.0

// Source is an unbounded, deterministic sequence of rows and of queries. It is safe for concurrent use.
type Source interface {
	Dimension() int
	// FillRow writes row index into vector, whose length is Dimension.
	FillRow(index uint64, vector []float32)
	// FillQuery writes query index into vector. No query is a row. A region in [0, 1) restricts the
	// query to about 2% of the space, which moves gradually with region; Anywhere does not restrict it.
	FillQuery(index uint64, region float64, vector []float32)
}

// GetRows returns rows [first, first+count), concatenated. It uses all cores.
func GetRows(source Source, first uint64, count int) []float32 {
	return fillVectors(
		source.Dimension(),
		count,
		func(i int, vector []float32) { source.FillRow(first+uint64(i), vector) },
	)
}

// GetQueries returns queries [first, first+count) of region Anywhere, concatenated.
func GetQueries(source Source, first uint64, count int) []float32 {
	return fillVectors(
		source.Dimension(),
		count,
		func(i int, vector []float32) { source.FillQuery(first+uint64(i), Anywhere, vector) },
	)
}

func fillVectors(dimension, count int, fill func(index int, vector []float32)) []float32 {
	vectors := make([]float32, count*dimension)
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := count * worker / workerCount; i < count*(worker+1)/workerCount; i++ {
				fill(i, vectors[i*dimension:(i+1)*dimension])
			}
		})
	}
	workers.Wait()
	return vectors
}

// Hash is a bijective mix of value (the SplitMix64 finalizer).
func Hash(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// randomStream is SplitMix64, which costs nothing to seed.
type randomStream uint64

func (s *randomStream) nextUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	return Hash(uint64(*s))
}

func (s *randomStream) nextFraction() float64 { return float64(s.nextUint64()>>11) / (1 << 53) }

// nextNormal approximates a standard normal value by the sum of four uniform values.
func (s *randomStream) nextNormal() float32 {
	bits := s.nextUint64()
	sum := int32(bits&0xffff + bits>>16&0xffff + bits>>32&0xffff + bits>>48)
	return float32(sum-2*0xffff) * (1.7320508 / 65536)
}
