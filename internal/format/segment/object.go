package segment

import "github.com/segue-db/segue/internal/format"

// ParquetMagic starts a Parquet file. A codec of enveloped objects reports such a file as an
// unsupported version, not as corruption.
const ParquetMagic = "PAR1"

// Object is a file that is read by range. It is safe for concurrent use.
type Object interface {
	Size() int
	// ReadRange returns exactly length bytes. The range is inside the object.
	ReadRange(offset, length int) ([]byte, error)
}

type memoryObject []byte

func (m memoryObject) Size() int { return len(m) }

func (m memoryObject) ReadRange(offset, length int) ([]byte, error) {
	return m[offset : offset+length : offset+length], nil
}

// NewMemoryObjects returns objects whose ranges alias files.
func NewMemoryObjects(files [][]byte) []Object {
	objects := make([]Object, len(files))
	for index, data := range files {
		objects[index] = memoryObject(data)
	}
	return objects
}

// ReadRange reads a range that stored metadata names. A range outside the object is ErrCorrupt.
func ReadRange(object Object, offset, length int) ([]byte, error) {
	if offset < 0 || length < 0 || length > object.Size()-offset {
		return nil, format.NewCorruptError(
			format.KindSegment,
			"%d bytes at offset %d exceed the object size %d",
			length,
			offset,
			object.Size(),
		)
	}
	if length == 0 {
		return nil, nil
	}
	return object.ReadRange(offset, length)
}
