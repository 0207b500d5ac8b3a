package readcodec

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// Response is a seguepb.ReadResponse that encodes itself.
type Response seguepb.ReadResponse

// AppendBinary implements encoding.BinaryAppender.
func (r *Response) AppendBinary(buffer []byte) ([]byte, error) {
	buffer = appendVarintField(buffer, 1, r.RequestId)
	buffer = appendVarintField(buffer, 2, uint64(r.Error))
	if r.ErrorMessage != "" {
		buffer = appendBytesField(buffer, 3, []byte(strings.ToValidUTF8(r.ErrorMessage, "?")))
	}
	for _, hashRange := range r.Ranges {
		buffer = appendFieldHeader(
			buffer,
			4,
			getVarintFieldBytes(hashRange.GetStart())+getVarintFieldBytes(hashRange.GetEnd()),
		)
		buffer = appendVarintField(appendVarintField(buffer, 1, hashRange.GetStart()), 2, hashRange.GetEnd())
	}
	for _, data := range r.Columns {
		buffer = appendColumn(buffer, data)
	}
	buffer = appendBytesField(buffer, 6, column.Cast[byte](r.Distances))
	buffer = appendPackedField(buffer, 7, r.HitCounts)
	buffer = appendVarintField(buffer, 8, r.Count)
	buffer = appendVarintField(buffer, 9, uint64(r.ExecutionUs))
	buffer = appendVarintField(buffer, 12, uint64(r.QueueWaitMs))
	buffer = appendVarintField(buffer, 13, uint64(r.BacklogAgeMs))
	buffer = appendBytesField(buffer, 14, column.Cast[byte](r.DistanceResiduals))
	buffer = appendVarintField(buffer, 15, uint64(r.LevelFactorPercent))
	if r.Fingerprint != nil {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, 16, protowire.VarintType), uint64(*r.Fingerprint))
	}
	if len(r.IterationViews) == 0 && r.TermStatistics == nil && r.OtherCodebookFingerprint == 0 {
		if r.IsExact {
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, 24, protowire.VarintType), 1)
		}
		if r.ReadIndexWaitUs != 0 {
			buffer = protowire.AppendTag(buffer, 31, protowire.VarintType)
			buffer = protowire.AppendVarint(buffer, uint64(r.ReadIndexWaitUs))
		}
		return buffer, nil
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, &seguepb.ReadResponse{
		IterationViews: r.IterationViews, TermStatistics: r.TermStatistics,
		IsExact: r.IsExact, OtherCodebookFingerprint: r.OtherCodebookFingerprint, ReadIndexWaitUs: r.ReadIndexWaitUs,
	})
}

func appendColumn(buffer []byte, data *seguepb.ColumnData) []byte {
	payloadBytes := getVarintFieldBytes(uint64(data.FieldId)) + getVarintFieldBytes(uint64(data.Width)) +
		getBytesFieldBytes(
			len(data.Data),
		) + getBytesFieldBytes(4*len(data.Offsets)) + getBytesFieldBytes(len(data.Nulls))
	buffer = slices.Grow(appendFieldHeader(buffer, 5, payloadBytes), payloadBytes)
	buffer = appendVarintField(appendVarintField(buffer, 1, uint64(data.FieldId)), 2, uint64(data.Width))
	buffer = appendBytesField(appendBytesField(buffer, 3, data.Data), 4, column.Cast[byte](data.Offsets))
	return appendBytesField(buffer, 5, data.Nulls)
}

// FindRequestID returns the request_id of an encoded response, which has at most one.
func FindRequestID(encoded []byte) (requestID uint64, err error) {
	r := fieldReader{rest: encoded}
	for r.readField() {
		if r.tag == 1<<3|varintType {
			return r.value, nil
		}
	}
	return 0, r.err
}

// ReadLeadingRequestID returns the request_id with which Response.AppendBinary begins, from a prefix of its output.
func ReadLeadingRequestID(prefix []byte) (requestID uint64, isFound bool) {
	r := fieldReader{rest: prefix}
	isFound = r.readField() && r.tag == 1<<3|varintType
	return r.value, isFound
}

// ResponseDecoder keeps the memory of one decoded response for the next. It must not be copied.
type ResponseDecoder struct {
	Response seguepb.ReadResponse
	buffer   []byte
	storage  responseStorage
}

// responseStorage holds the parts of a usual response beside its decoder, so that one prefetch loads them all.
type responseStorage struct {
	ranges    [1]*seguepb.HashRange
	columns   [1]*seguepb.ColumnData
	hashRange seguepb.HashRange
	keys      seguepb.ColumnData
	hitCounts [1]uint32
	buffer    [192]byte
}

// ResetResponse empties Response.
func (d *ResponseDecoder) ResetResponse() {
	response := &d.Response
	if s := &d.storage; d.buffer == nil {
		s.ranges[0], s.columns[0], d.buffer = &s.hashRange, &s.keys, s.buffer[:0]
		response.Ranges, response.Columns, response.HitCounts = s.ranges[:], s.columns[:], s.hitCounts[:]
	}
	*response = seguepb.ReadResponse{
		Ranges:    response.Ranges[:0],
		Columns:   response.Columns[:0],
		HitCounts: response.HitCounts[:0],
	}
}

// DecodeResponse replaces Response by the decoding of a copy of encoded. It is valid until the next call.
func (d *ResponseDecoder) DecodeResponse(encoded []byte) error {
	d.ResetResponse()
	d.buffer = append(d.buffer[:0], encoded...)
	response, r := &d.Response, fieldReader{rest: d.buffer}
	for r.readField() {
		switch {
		case r.tag == 1<<3|varintType:
			response.RequestId = r.value
		case r.tag == 4<<3|bytesType:
			r.err = decodeRange(r.payload, appendElement(&response.Ranges))
		case r.tag == 5<<3|bytesType:
			r.err = decodeColumn(r.payload, appendElement(&response.Columns))
		case r.tag == 6<<3|bytesType && len(response.Distances) == 0 && len(r.payload)%4 == 0:
			response.Distances = column.Cast[float32](r.payload)
		case r.tag == 14<<3|bytesType && len(response.DistanceResiduals) == 0 && len(r.payload)%4 == 0:
			response.DistanceResiduals = column.Cast[float32](r.payload)
		case r.tag == 7<<3|bytesType:
			response.HitCounts = r.appendPackedValues(response.HitCounts)
		case r.tag == 9<<3|varintType:
			response.ExecutionUs = uint32(r.value)
		case r.tag == 12<<3|varintType:
			response.QueueWaitMs = uint32(r.value)
		case r.tag == 13<<3|varintType:
			response.BacklogAgeMs = uint32(r.value)
		case r.tag == 15<<3|varintType:
			response.LevelFactorPercent = uint32(r.value)
		case r.tag == 26<<3|varintType:
			response.OtherCodebookFingerprint = uint32(r.value)
		case r.tag == 31<<3|varintType:
			response.ReadIndexWaitUs = uint32(r.value)
		case r.tag == 24<<3|varintType:
			response.IsExact = r.value != 0
		default:
			r.mergeField(response)
		}
	}
	return r.err
}

// GetRetainedBytes returns the size of the buffer that the decoder keeps.
func (d *ResponseDecoder) GetRetainedBytes() int { return cap(d.buffer) }

// appendElement extends elements by one, and returns it. It reuses an element beyond the length.
func appendElement[Element any](elements *[]*Element) *Element {
	index := len(*elements)
	if *elements = slices.Grow(*elements, 1)[:index+1]; (*elements)[index] == nil {
		(*elements)[index] = new(Element)
	}
	return (*elements)[index]
}

func decodeRange(encoded []byte, hashRange *seguepb.HashRange) error {
	*hashRange = seguepb.HashRange{}
	r := fieldReader{rest: encoded}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintType:
			hashRange.Start = r.value
		case 2<<3 | varintType:
			hashRange.End = r.value
		default:
			r.mergeField(hashRange)
		}
	}
	return r.err
}

func decodeColumn(encoded []byte, data *seguepb.ColumnData) error {
	*data = seguepb.ColumnData{}
	r := fieldReader{rest: encoded}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintType:
			data.FieldId = uint32(r.value)
		case 2<<3 | varintType:
			data.Width = uint32(r.value)
		case 3<<3 | bytesType:
			data.Data = r.payload
		case 4<<3 | bytesType:
			if len(data.Offsets) > 0 || len(r.payload)%4 != 0 {
				r.mergeField(data)
			} else {
				data.Offsets = column.Cast[uint32](r.payload)
			}
		case 5<<3 | bytesType:
			data.Nulls = r.payload
		default:
			r.mergeField(data)
		}
	}
	return r.err
}
