package vectorfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/segue-db/segue/internal/model/column"
)

const (
	numPySignature = "\x93NUMPY"
	maxHeaderBytes = 64 << 10
	// writtenHeaderBytes is constant, so that a writer can replace the header once it knows the row count.
	writtenHeaderBytes = 128
)

var (
	descriptorPattern = regexp.MustCompile(`['"]descr['"]\s*:\s*['"]([<>|=])(f2|f4|f8|u1|i1|i2|i4|i8)['"]`)
	orderPattern      = regexp.MustCompile(`['"]fortran_order['"]\s*:\s*(True|False)`)
	shapePattern      = regexp.MustCompile(`['"]shape['"]\s*:\s*\(\s*(\d{1,12})L?\s*,\s*(\d{1,9})L?\s*,?\s*\)`)
)

func readNumPyHeader(file io.ReaderAt, size int64) (header string, dataOffset int64, err error) {
	prefix := make([]byte, min(size, maxHeaderBytes))
	if length, err := file.ReadAt(prefix, 0); length < len(prefix) {
		return "", 0, err
	}
	if bytes.HasPrefix(prefix, []byte("PK")) {
		return "", 0, errors.New("the file is an .npz archive; extract the .npy file of the vectors with unzip")
	}
	if len(prefix) < 12 || !bytes.HasPrefix(prefix, []byte(numPySignature)) {
		return "", 0, errors.New("the file has no NumPy signature; write it with numpy.save")
	}
	headerStart, headerLength := 10, int(binary.LittleEndian.Uint16(prefix[8:]))
	if prefix[6] > 1 {
		headerStart, headerLength = 12, int(binary.LittleEndian.Uint32(prefix[8:]))
	}
	if headerLength > len(prefix)-headerStart {
		return "", 0, fmt.Errorf(
			"the NumPy header has %d bytes, expected at most %d",
			headerLength,
			len(prefix)-headerStart,
		)
	}
	return string(
			bytes.TrimSpace(prefix[headerStart : headerStart+headerLength]),
		), int64(
			headerStart + headerLength,
		), nil
}

func newNumPyReader(file io.ReaderAt, size int64) (*Reader, error) {
	header, dataOffset, err := readNumPyHeader(file, size)
	if err != nil {
		return nil, err
	}
	descriptor, order, shape := descriptorPattern.FindStringSubmatch(
		header,
	), orderPattern.FindStringSubmatch(
		header,
	), shapePattern.FindStringSubmatch(
		header,
	)
	switch {
	case descriptor == nil:
		return nil, fmt.Errorf(
			"the dtype in %.200s is not a float or a signed integer type; convert it with numpy.stack(array).astype('float32')",
			header,
		)
	case order == nil || shape == nil:
		return nil, fmt.Errorf("the shape in %.200s is not (rows, dimension); reshape the array to two axes", header)
	}
	reader := &Reader{
		file:          file,
		dataOffset:    dataOffset,
		isColumnMajor: order[1] == "True",
		element: elementType{
			kind:        descriptor[2][0],
			size:        int(descriptor[2][1] - '0'),
			isBigEndian: descriptor[1] == ">",
		},
	}
	reader.RowCount, _ = strconv.ParseInt(shape[1], 10, 64)
	if reader.Dimension, _ = strconv.Atoi(shape[2]); reader.Dimension < 1 || reader.Dimension > maxDimension {
		return nil, fmt.Errorf("the dimension is %d, outside [1, %d]", reader.Dimension, maxDimension)
	}
	if expected := reader.RowCount * int64(reader.Dimension*reader.element.size); expected != size-reader.dataOffset {
		return nil, fmt.Errorf(
			"the shape (%d, %d) needs %d bytes of data, and the file has %d: it is truncated or holds several arrays",
			reader.RowCount,
			reader.Dimension,
			expected,
			size-reader.dataOffset,
		)
	}
	return reader, nil
}

// FormatNumPyHeader returns the header of a little-endian float32 array in C order. Its length is constant.
func FormatNumPyHeader(rowCount int64, dimension int) []byte {
	header := binary.LittleEndian.AppendUint16([]byte(numPySignature+"\x01\x00"), writtenHeaderBytes-10)
	description := fmt.Sprintf("{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d), }", rowCount, dimension)
	return fmt.Appendf(header, "%-*s\n", writtenHeaderBytes-11, description)
}

// elementType is a NumPy dtype.
type elementType struct {
	kind        byte
	size        int
	isBigEndian bool
}

// decodeValues may change and alias data.
func (t elementType) decodeValues(data []byte) []float32 {
	if t.isBigEndian {
		for element := range slices.Chunk(data, t.size) {
			slices.Reverse(element)
		}
	}
	switch fmt.Sprintf("%c%d", t.kind, t.size) {
	case "f2":
		return column.Float16.AppendDecoded(nil, data)
	case "f4":
		return column.Cast[float32](data)
	case "f8":
		return convertValues[float64](data)
	case "u1":
		return convertValues[uint8](data)
	case "i1":
		return convertValues[int8](data)
	case "i2":
		return convertValues[int16](data)
	case "i4":
		return convertValues[int32](data)
	}
	return convertValues[int64](data)
}

func convertValues[Element column.Number](data []byte) []float32 {
	elements := column.Cast[Element](data)
	values := make([]float32, len(elements))
	for index, element := range elements {
		values[index] = float32(element)
	}
	return values
}
