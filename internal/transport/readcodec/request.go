package readcodec

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
)

// AppendCallFields appends the fields in which the requests of one read differ. Protobuf decodes the
// concatenation with the shared fields as one message. hashFraction is 0 unless the read is a search.
func AppendCallFields(buffer []byte, requestID uint64, shardIDs []uint32, hashFraction float32) []byte {
	buffer = appendPackedField(appendVarintField(buffer, 1, requestID), 3, shardIDs)
	if hashFraction != 0 {
		buffer = append(appendFieldHeader(buffer, 9, 5), byte(10<<3|fixed32Type))
		buffer = protowire.AppendFixed32(buffer, math.Float32bits(hashFraction))
	}
	return buffer
}

// Cancellation is the request that stops the request with this ID.
type Cancellation uint64

// AppendBinary implements encoding.BinaryAppender.
func (c Cancellation) AppendBinary(buffer []byte) ([]byte, error) {
	return appendVarintField(appendVarintField(buffer, 1, uint64(c)), 13, 1), nil
}

// RequestDecoder keeps the memory of one decoded request for the next.
type RequestDecoder struct {
	Request seguepb.ReadRequest
	search  seguepb.Search
	buffer  []byte
	filter  filterArena
}

// DecodeRequest replaces Request by the decoding of a copy of encoded. It is valid until the next call.
func (d *RequestDecoder) DecodeRequest(encoded []byte) error {
	request := &d.Request
	*request = seguepb.ReadRequest{ShardIds: request.ShardIds[:0], OutputFieldIds: request.OutputFieldIds[:0]}
	d.search = seguepb.Search{Probes: d.search.Probes[:0]}
	d.buffer = append(d.buffer[:0], encoded...)
	r := fieldReader{rest: d.buffer}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintType:
			request.RequestId = r.value
		case 2<<3 | varintType:
			request.CollectionId = r.value
		case 3<<3 | bytesType:
			request.ShardIds = r.appendPackedValues(request.ShardIds)
		case 4<<3 | varintType:
			request.Strong = r.value != 0
		case 5<<3 | bytesType:
			if request.Filter == nil {
				request.Filter, r.err = d.filter.decodeFilter(r.payload)
			} else {
				r.mergeField(request)
			}
		case 6<<3 | bytesType:
			request.OutputFieldIds = r.appendPackedValues(request.OutputFieldIds)
		case 7<<3 | varintType:
			request.Limit = uint32(r.value)
		case 9<<3 | bytesType:
			request.Search, r.err = &d.search, mergeSearch(r.payload, &d.search)
		case 10<<3 | varintType:
			request.TimeoutMs = uint32(r.value)
		case 12<<3 | varintType:
			request.Rank = uint32(r.value)
		case 15<<3 | varintType:
			request.RequiredFeatures = r.value
		case 40<<3 | varintType:
			request.SchemaEpoch = r.value
		default:
			r.mergeField(request)
		}
	}
	return r.err
}

// GetRetainedBytes returns the size of the buffer that the decoder keeps.
func (d *RequestDecoder) GetRetainedBytes() int { return cap(d.buffer) }

func mergeSearch(encoded []byte, search *seguepb.Search) error {
	r := fieldReader{rest: encoded}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintType:
			search.FieldId = uint32(r.value)
		case 2<<3 | varintType:
			search.Metric = seguepb.Metric(r.value)
		case 3<<3 | bytesType:
			search.Vectors = r.payload
		case 4<<3 | varintType:
			search.CodebookId = r.value
		case 5<<3 | bytesType:
			search.Probes = append(search.Probes, r.payload)
		case 6<<3 | varintType:
			search.ProbeCount = uint32(r.value)
		case 10<<3 | fixed32Type:
			search.HashFraction = math.Float32frombits(uint32(r.value))
		case 11<<3 | varintType:
			search.IsProbeCountFixed = r.value != 0
		case 12<<3 | varintType:
			search.MinProbeCount = uint32(r.value)
		case 13<<3 | varintType:
			search.ReturnsShare = r.value != 0
		case 14<<3 | varintType:
			search.Effort = uint32(r.value)
		case 15<<3 | bytesType:
			search.DifficultEfforts = r.payload
		default:
			r.mergeField(search)
		}
	}
	return r.err
}
