package vectorfile

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/fuzztest"
)

func encodeNumPy(descriptor, order, shape string, byteOrder binary.ByteOrder, values any) []byte {
	header := "{'descr': '" + descriptor + "', 'fortran_order': " + order + ", 'shape': " + shape + ", }\n"
	data := append(binary.LittleEndian.AppendUint16([]byte(numPySignature+"\x01\x00"), uint16(len(header))), header...)
	data, _ = binary.Append(data, byteOrder, values)
	return data
}

func openBytes(format Format, data []byte) (*Reader, error) {
	return NewReader(format, bytes.NewReader(data), int64(len(data)))
}

func TestEveryLayoutDecodesAndTruncatedFilesFail(t *testing.T) {
	values := []float32{1, 2, 3, 4, 5, 6}
	written, err := binary.Append(FormatNumPyHeader(3, 2), binary.LittleEndian, values)
	require.NoError(t, err)
	for format, files := range map[Format][][]byte{
		Fvecs: {AppendFvecs(nil, values, 2)},
		NumPy: {
			written,
			encodeNumPy(">f4", "False", "(3, 2)", binary.BigEndian, values),
			encodeNumPy(">f8", "True", "(3L, 2L)", binary.BigEndian, []float64{1, 3, 5, 2, 4, 6}),
			encodeNumPy("<f2", "False", "(3, 2)", binary.LittleEndian, []uint16{0x3c00, 0x4000, 0x4200, 0x4400, 0x4500, 0x4600}),
			encodeNumPy("|u1", "False", "(3, 2)", binary.LittleEndian, []byte{1, 2, 3, 4, 5, 6}),
			encodeNumPy("<i8", "False", "(3, 2)", binary.LittleEndian, []int64{1, 2, 3, 4, 5, 6}),
		},
	} {
		for _, data := range files {
			reader, err := openBytes(format, data)
			require.NoError(t, err)
			require.EqualValues(t, 3, reader.RowCount)
			rows, err := reader.ReadRows(1, 2)
			require.NoError(t, err)
			require.Equal(t, values[2:], rows)
			_, err = openBytes(format, data[:len(data)-1])
			require.ErrorContains(t, err, "truncated")
		}
	}
}

func TestUnsupportedFilesNameTheCause(t *testing.T) {
	for cause, data := range map[string][]byte{
		"dtype": encodeNumPy("|O", "False", "(1,)", binary.LittleEndian, []byte{0}),
		"shape": encodeNumPy("<f4", "False", "(1,)", binary.LittleEndian, []float32{0}),
		".npz":  []byte("PK\x03\x04"),
	} {
		_, err := openBytes(NumPy, data)
		require.ErrorContains(t, err, cause)
	}
	data := AppendFvecs(nil, []float32{1, 2, 3}, 1)
	data[16] = 7
	reader, err := openBytes(Fvecs, data)
	require.NoError(t, err)
	_, err = reader.ReadRows(1, 2)
	require.EqualError(t, err, "row 3: the dimension is 7, expected 1")
}

func FuzzReadRows(f *testing.F) {
	f.Add(encodeNumPy(">f2", "True", "(1, 2)", binary.BigEndian, []uint16{1, 2}))
	f.Add(AppendFvecs(nil, []float32{1, 2}, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		for _, format := range []Format{NumPy, Fvecs} {
			if reader, err := openBytes(format, data); err == nil {
				require.LessOrEqual(t, int(reader.RowCount)*reader.Dimension, len(data))
				if values, err := reader.ReadRows(0, int(reader.RowCount)); err == nil {
					require.Len(t, values, int(reader.RowCount)*reader.Dimension)
				}
			}
		}
	})
}
