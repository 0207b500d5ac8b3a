package dataset

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// These values give a local intrinsic dimension of about 25; see journal/measurements/synthetic-dataset.md.
const (
	clusterCount = 300
	// directionCount directions are shared by all clusters, so that the clusters' subspaces intersect.
	directionCount = 96
	// Each cluster is a Gaussian along latentDimension of the directions. A multiple of 4.
	latentDimension = 48
	// The norms of a center and of the isotropic noise, relative to a cluster's radius.
	centerNorm = 0.8
	noiseNorm  = 0.25
	// noiseTableSize is the number of offsets at which a row's noise can start.
	noiseTableSize  = 1 << 16
	hotClusterCount = clusterCount / 50
)

// SyntheticConfig selects a synthetic distribution.
type SyntheticConfig struct {
	// Dimension must be positive.
	Dimension int
	Seed      uint64
	// From row DriftStart on, each cluster's center moves by one cluster radius per DriftRowCount
	// rows. A DriftRowCount of 0 disables drift.
	DriftStart, DriftRowCount uint64
}

type cluster struct {
	center, velocity []float32
	directions       [latentDimension][]float32
	scales           [latentDimension]float32
}

// Synthetic is a mixture of overlapping anisotropic Gaussians of uneven size and radius.
type Synthetic struct {
	config            SyntheticConfig
	clusters          []cluster
	cumulativeWeights []float64
	noise             []float32
}

// NewSynthetic builds the distribution of config.
func NewSynthetic(config SyntheticConfig) *Synthetic {
	random := rand.New(rand.NewPCG(config.Seed, 0x5e90e))
	newNormalVector := func(length int, deviation float64) []float32 {
		vector := make([]float32, length)
		for i := range vector {
			vector[i] = float32(random.NormFloat64() * deviation)
		}
		return vector
	}
	unitDeviation := 1 / math.Sqrt(float64(config.Dimension))
	directions := make([][]float32, directionCount)
	for i := range directions {
		directions[i] = newNormalVector(config.Dimension, unitDeviation)
	}
	combineDirections := func(norm float64) []float32 {
		vector := make([]float32, config.Dimension)
		for i, weight := range newNormalVector(latentDimension, norm/math.Sqrt(latentDimension)) {
			for j := range vector {
				vector[j] += weight * directions[i][j]
			}
		}
		return vector
	}
	synthetic := &Synthetic{
		config: config,
		noise:  newNormalVector(noiseTableSize+config.Dimension, noiseNorm*unitDeviation/math.Sqrt2),
	}
	totalWeight := 0.0
	for range clusterCount {
		next := cluster{center: combineDirections(centerNorm), velocity: combineDirections(1)}
		radius := math.Exp(0.15 * random.NormFloat64())
		// Low-numbered directions are chosen more often, which gives the data a decaying spectrum.
		var chosen []int
		for len(chosen) < latentDimension {
			if index := int(directionCount * math.Pow(random.Float64(), 2)); !slices.Contains(chosen, index) {
				chosen = append(chosen, index)
			}
		}
		for i, index := range chosen {
			next.directions[i] = directions[index]
			next.scales[i] = float32(radius * (1.3 - 0.6*float64(i)/latentDimension) / math.Sqrt(latentDimension))
		}
		totalWeight += math.Exp(random.NormFloat64())
		synthetic.clusters = append(synthetic.clusters, next)
		synthetic.cumulativeWeights = append(synthetic.cumulativeWeights, totalWeight)
	}
	return synthetic
}

// Dimension returns the length of a vector.
func (s *Synthetic) Dimension() int { return s.config.Dimension }

// FillRow implements Source.
func (s *Synthetic) FillRow(index uint64, vector []float32) {
	random := randomStream(Hash(Hash(s.config.Seed) ^ 2*index))
	var drift float32
	if s.config.DriftRowCount > 0 && index > s.config.DriftStart {
		drift = float32(index-s.config.DriftStart) / float32(s.config.DriftRowCount)
	}
	s.fillVector(s.selectCluster(&random), drift, &random, vector)
}

// FillQuery implements Source.
func (s *Synthetic) FillQuery(index uint64, region float64, vector []float32) {
	random := randomStream(Hash(Hash(s.config.Seed) + 2*index + 1<<63))
	selected := s.selectCluster(&random)
	if region >= 0 {
		selected = &s.clusters[int(region*clusterCount+random.nextFraction()*hotClusterCount)%clusterCount]
	}
	s.fillVector(selected, 0, &random, vector)
}

func (s *Synthetic) selectCluster(random *randomStream) *cluster {
	return &s.clusters[sort.SearchFloat64s(s.cumulativeWeights, random.nextFraction()*s.cumulativeWeights[clusterCount-1])]
}

func (s *Synthetic) fillVector(source *cluster, drift float32, random *randomStream, vector []float32) {
	vector = vector[:s.config.Dimension]
	offsets := random.nextUint64()
	noiseA, noiseB := s.noise[offsets%noiseTableSize:][:len(vector)], s.noise[(offsets>>32)%noiseTableSize:][:len(vector)]
	center, velocity := source.center[:len(vector)], source.velocity[:len(vector)]
	for j := range vector {
		vector[j] = center[j] + drift*velocity[j] + noiseA[j] + noiseB[j]
	}
	for i := 0; i < latentDimension; i += 4 {
		var weights [4]float32
		for k := range weights {
			weights[k] = random.nextNormal() * source.scales[i+k]
		}
		addWeighted(
			vector,
			source.directions[i],
			source.directions[i+1],
			source.directions[i+2],
			source.directions[i+3],
			weights,
		)
	}
}

func addWeighted(vector, a, b, c, d []float32, weights [4]float32) {
	a, b, c, d = a[:len(vector)], b[:len(vector)], c[:len(vector)], d[:len(vector)]
	weightA, weightB, weightC, weightD := weights[0], weights[1], weights[2], weights[3]
	for j := range vector {
		vector[j] += (weightA*a[j] + weightB*b[j]) + (weightC*c[j] + weightD*d[j])
	}
}
