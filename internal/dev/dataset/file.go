package dataset

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/ingest/vectorfile"
)

// Matrix is a set of vectors in memory.
type Matrix struct {
	Dimension int
	// Values holds the rows, concatenated.
	Values []float32
}

// RowCount returns the number of vectors.
func (m Matrix) RowCount() int { return len(m.Values) / m.Dimension }

// GetRow returns vector index without copying it.
func (m Matrix) GetRow(index int) []float32 {
	return m.Values[index*m.Dimension : (index+1)*m.Dimension]
}

// ReadFile reads a whole .fvecs or .npy file.
func ReadFile(path string) (Matrix, error) {
	file, err := os.Open(path)
	if err != nil {
		return Matrix{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Matrix{}, err
	}
	reader, err := vectorfile.NewReader(
		vectorfile.Format(strings.TrimPrefix(filepath.Ext(path), ".")),
		file,
		info.Size(),
	)
	if err == nil && reader.RowCount == 0 {
		err = errors.New("no vector")
	}
	var values []float32
	if err == nil {
		values, err = reader.ReadRows(0, int(reader.RowCount))
	}
	if err != nil {
		return Matrix{}, fmt.Errorf("data file %s: %w", path, err)
	}
	return Matrix{Dimension: reader.Dimension, Values: values}, nil
}

// MatrixSource serves a Matrix. Its last 1% of rows are held out as queries. A row beyond the others
// is a row of the matrix moved 10% to 30% of the distance toward another.
type MatrixSource struct {
	matrix   Matrix
	rowCount uint64
	// queries is sorted by distance from one held-out row, so that a range of it is a region.
	queries [][]float32
}

// NewMatrixSource requires at least 100 rows.
func NewMatrixSource(matrix Matrix) (*MatrixSource, error) {
	if matrix.RowCount() < 100 {
		return nil, fmt.Errorf("the data set has %d rows, expected at least 100", matrix.RowCount())
	}
	rowCount := matrix.RowCount() - matrix.RowCount()/100
	source := &MatrixSource{matrix: matrix, rowCount: uint64(rowCount)}
	source.queries = slices.Collect(slices.Chunk(matrix.Values[rowCount*matrix.Dimension:], matrix.Dimension))
	getDistance := func(vector []float32) (sum float32) {
		for i, value := range matrix.GetRow(rowCount) {
			sum += (value - vector[i]) * (value - vector[i])
		}
		return sum
	}
	slices.SortFunc(source.queries, func(a, b []float32) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return source, nil
}

// Dimension returns the length of a vector.
func (s *MatrixSource) Dimension() int { return s.matrix.Dimension }

// FillRow implements Source.
func (s *MatrixSource) FillRow(index uint64, vector []float32) {
	copy(vector, s.matrix.GetRow(int(index%s.rowCount)))
	if index < s.rowCount {
		return
	}
	random := randomStream(Hash(index))
	weight := float32(0.1 + 0.2*random.nextFraction())
	for i, value := range s.matrix.GetRow(int(random.nextUint64() % s.rowCount)) {
		vector[i] += weight * (value - vector[i])
	}
}

// FillQuery implements Source.
func (s *MatrixSource) FillQuery(index uint64, region float64, vector []float32) {
	random := randomStream(Hash(index))
	position := random.nextFraction()
	if region >= 0 {
		position = region + position/50
	}
	copy(vector, s.queries[int(position*float64(len(s.queries)))%len(s.queries)])
}
