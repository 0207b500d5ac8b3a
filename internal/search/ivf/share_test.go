package ivf_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/search/ivf"
)

func TestShareCountIsTheLowestThatMeetsTheExhaustionProbability(t *testing.T) {
	for _, callCount := range []int{2, 6, 30, 60, 256, 1024} {
		fraction := 1 / float32(callCount)
		// tails[count] is the probability that a share has at least count of the first k - 1 results.
		tails := make([]float64, 2002)
		tails[0] = 1
		for k := 1; k <= 2000; k++ {
			for _, vectorCount := range []int{1, 10, 16384} {
				expected := ivf.GetShareCount(k, fraction)
				for tails[expected] > ivf.MaxExhaustionProbability*float64(fraction)/float64(vectorCount) {
					expected++
				}
				if count := ivf.ComputeShareCount(k, fraction, vectorCount); count != expected {
					require.Equal(t, expected, count, "k %d, %d calls, %d vectors", k, callCount, vectorCount)
				}
			}
			for count := k; count > 0; count-- {
				tails[count] += float64(fraction) * (tails[count-1] - tails[count])
			}
		}
	}
}
