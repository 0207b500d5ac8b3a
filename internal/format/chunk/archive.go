package chunk

import (
	"encoding/binary"

	"github.com/segue-db/segue/internal/format"
)

const (
	archiveVersion    = 1
	archiveHeaderSize = 12
	requestCountSize  = 4
)

// RequestArchive keeps the request IDs of consecutive chunks after their deletion.
type RequestArchive struct {
	Log           uint32
	FirstSequence uint64
	// RequestIDs has one element for each chunk.
	RequestIDs [][]RequestID
}

// EncodeRequestArchive returns the stored form of archive.
func EncodeRequestArchive(archive *RequestArchive) []byte {
	object := binary.LittleEndian.AppendUint32(format.NewObject(archiveHeaderSize), archive.Log)
	object = binary.LittleEndian.AppendUint64(object, archive.FirstSequence)
	for _, requestIDs := range archive.RequestIDs {
		object = binary.LittleEndian.AppendUint32(object, uint32(len(requestIDs)))
		for _, requestID := range requestIDs {
			object = append(object, requestID[:]...)
		}
	}
	return format.Seal(format.KindRequestArchive, archiveVersion, object)
}

// DecodeRequestArchive verifies and decodes object. The result does not alias it.
func DecodeRequestArchive(object []byte) (*RequestArchive, error) {
	data, err := format.Open(format.KindRequestArchive, archiveVersion, object)
	if err != nil {
		return nil, err
	}
	if len(data) < archiveHeaderSize {
		return nil, format.NewCorruptError(format.KindRequestArchive, "payload length is %d", len(data))
	}
	archive := &RequestArchive{
		Log:           binary.LittleEndian.Uint32(data),
		FirstSequence: binary.LittleEndian.Uint64(data[4:]),
	}
	data = data[archiveHeaderSize:]
	for len(data) >= requestCountSize {
		requestCount := int(binary.LittleEndian.Uint32(data))
		if len(data) < requestCountSize+requestCount*requestIDSize {
			break
		}
		data = data[requestCountSize:]
		requestIDs := make([]RequestID, requestCount)
		for index := range requestIDs {
			data = data[copy(requestIDs[index][:], data):]
		}
		archive.RequestIDs = append(archive.RequestIDs, requestIDs)
	}
	if len(data) != 0 {
		return nil, format.NewCorruptError(format.KindRequestArchive,
			"entry %d is truncated to %d bytes", len(archive.RequestIDs), len(data))
	}
	return archive, nil
}
