package dataset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

const maxDimension = 32768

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

// ReadFile reads an .fvecs file, or an .npy file that holds a two-dimensional array of float32,
// float64 or uint8 in C order.
func ReadFile(path string) (Matrix, error) {
	decode := map[string]func([]byte) (Matrix, error){".fvecs": decodeFvecs, ".npy": decodeNpy}[filepath.Ext(path)]
	if decode == nil {
		return Matrix{}, fmt.Errorf("data file %s: the extension must be .fvecs or .npy", path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Matrix{}, err
	}
	matrix, err := decode(data)
	if err != nil {
		return Matrix{}, fmt.Errorf("data file %s: %w", path, err)
	}
	return matrix, nil
}

func decodeFloat32(data []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(data))
}

func decodeFvecs(data []byte) (Matrix, error) {
	if len(data) < 4 {
		return Matrix{}, errors.New("no vector")
	}
	dimension := int(binary.LittleEndian.Uint32(data))
	rowSize := 4 + 4*dimension
	if dimension < 1 || dimension > maxDimension || len(data)%rowSize != 0 {
		return Matrix{}, fmt.Errorf("%d bytes are not a sequence of vectors of dimension %d", len(data), dimension)
	}
	matrix := Matrix{Dimension: dimension, Values: make([]float32, 0, len(data)/rowSize*dimension)}
	for row := range slices.Chunk(data, rowSize) {
		if stated := int(binary.LittleEndian.Uint32(row)); stated != dimension {
			return Matrix{}, fmt.Errorf("row %d has dimension %d, expected %d", matrix.RowCount(), stated, dimension)
		}
		for offset := 4; offset < rowSize; offset += 4 {
			matrix.Values = append(matrix.Values, decodeFloat32(row[offset:]))
		}
	}
	return matrix, nil
}

var npyHeaderPattern = regexp.MustCompile(`^\{'descr': '(<f4|<f8|\|u1)', 'fortran_order': False, 'shape': \((\d{1,12}), (\d{1,5})\)`)

func decodeNpy(data []byte) (Matrix, error) {
	if len(data) < 12 || !bytes.HasPrefix(data, []byte("\x93NUMPY")) {
		return Matrix{}, errors.New("no NumPy signature")
	}
	headerStart, headerLength := 10, int(binary.LittleEndian.Uint16(data[8:]))
	if data[6] > 1 {
		headerStart, headerLength = 12, int(binary.LittleEndian.Uint32(data[8:]))
	}
	if headerLength > len(data)-headerStart {
		return Matrix{}, fmt.Errorf("header length %d exceeds the file", headerLength)
	}
	header, body := data[headerStart:headerStart+headerLength], data[headerStart+headerLength:]
	match := npyHeaderPattern.FindStringSubmatch(string(header))
	if match == nil {
		return Matrix{}, fmt.Errorf("header %.100q is not that of a two-dimensional float32, float64 or uint8 array in C order", header)
	}
	rowCount, _ := strconv.Atoi(match[2])
	dimension, _ := strconv.Atoi(match[3])
	valueSize := int(match[1][2] - '0')
	if dimension < 1 || dimension > maxDimension || rowCount*dimension*valueSize != len(body) {
		return Matrix{}, fmt.Errorf("shape (%d, %d) does not match %d bytes of data", rowCount, dimension, len(body))
	}
	matrix := Matrix{Dimension: dimension, Values: make([]float32, rowCount*dimension)}
	for i := range matrix.Values {
		switch valueSize {
		case 1:
			matrix.Values[i] = float32(body[i])
		case 4:
			matrix.Values[i] = decodeFloat32(body[4*i:])
		default:
			matrix.Values[i] = float32(math.Float64frombits(binary.LittleEndian.Uint64(body[8*i:])))
		}
	}
	return matrix, nil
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
