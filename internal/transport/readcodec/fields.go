// Package readcodec encodes and decodes the messages of a read without reflection or allocation. The
// bytes are ordinary Protobuf, and the decoders pass each field that they do not list to the library, so
// a new field needs no change here (journal/search/read-codec.md). CheckSupport refuses a request with an unknown one.
package readcodec

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A tag is a field number shifted left by 3, combined with one of these wire types.
const (
	varintType  = uint64(protowire.VarintType)
	bytesType   = uint64(protowire.BytesType)
	fixed32Type = uint64(protowire.Fixed32Type)
)

// fieldReader iterates over the fields of one encoded message.
type fieldReader struct {
	rest []byte
	err  error

	// The current field. value is set for a number, and payload for a length-delimited field.
	tag, value       uint64
	payload, encoded []byte
}

// readField advances to the next field. It returns false at the end and after an error.
func (r *fieldReader) readField() bool {
	if len(r.rest) == 0 || r.err != nil {
		return false
	}
	// Most fields have a tag of one byte, followed by a value or a length of one byte.
	if rest := r.rest; len(rest) >= 2 && rest[0]|rest[1] < 0x80 && rest[0] >= 1<<3 {
		tag, value := uint64(rest[0]), int(rest[1])
		switch {
		case tag&7 == varintType:
			r.tag, r.value, r.encoded, r.rest = tag, uint64(value), rest[:2], rest[2:]
			return true
		case tag&7 == bytesType && 2+value <= len(rest):
			r.tag, r.payload, r.encoded, r.rest = tag, rest[2:2+value:2+value], rest[:2+value], rest[2+value:]
			return true
		}
	}
	number, wireType, tagLength := protowire.ConsumeTag(r.rest)
	if !r.checkLength(tagLength) {
		return false
	}
	var length int
	switch data := r.rest[tagLength:]; wireType {
	case protowire.VarintType:
		r.value, length = protowire.ConsumeVarint(data)
	case protowire.BytesType:
		r.payload, length = protowire.ConsumeBytes(data)
		r.payload = r.payload[:len(r.payload):len(r.payload)]
	case protowire.Fixed32Type:
		var value uint32
		value, length = protowire.ConsumeFixed32(data)
		r.value = uint64(value)
	default:
		length = protowire.ConsumeFieldValue(number, wireType, data)
	}
	if !r.checkLength(length) {
		return false
	}
	r.tag = protowire.EncodeTag(number, wireType)
	r.encoded, r.rest = r.rest[:tagLength+length], r.rest[tagLength+length:]
	return true
}

// checkLength reports whether a result of package protowire is a length, and otherwise stores its error.
func (r *fieldReader) checkLength(length int) bool {
	if length < 0 {
		r.err = protowire.ParseError(length)
	}
	return length >= 0
}

// mergeField decodes the current field into message with the library.
func (r *fieldReader) mergeField(message proto.Message) {
	r.err = proto.UnmarshalOptions{Merge: true}.Unmarshal(r.encoded, message)
}

// appendPackedValues appends the varints of the current field to values.
func (r *fieldReader) appendPackedValues(values []uint32) []uint32 {
	for data := r.payload; len(data) > 0; {
		value, length := protowire.ConsumeVarint(data)
		if !r.checkLength(length) {
			break
		}
		values, data = append(values, uint32(value)), data[length:]
	}
	return values
}

// The append functions take a field number below 16, and omit a default value.

func appendVarintField(buffer []byte, number byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, number<<3|byte(varintType)), value)
}

func appendFieldHeader(buffer []byte, number byte, payloadBytes int) []byte {
	return protowire.AppendVarint(append(buffer, number<<3|byte(bytesType)), uint64(payloadBytes))
}

func appendBytesField(buffer []byte, number byte, payload []byte) []byte {
	if len(payload) == 0 {
		return buffer
	}
	return append(appendFieldHeader(buffer, number, len(payload)), payload...)
}

func appendPackedField(buffer []byte, number byte, values []uint32) []byte {
	payloadBytes := 0
	for _, value := range values {
		payloadBytes += protowire.SizeVarint(uint64(value))
	}
	if payloadBytes > 0 {
		buffer = appendFieldHeader(buffer, number, payloadBytes)
	}
	for _, value := range values {
		buffer = protowire.AppendVarint(buffer, uint64(value))
	}
	return buffer
}

func getVarintFieldBytes(value uint64) int {
	if value == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(value)
}

func getBytesFieldBytes(payloadBytes int) int {
	if payloadBytes == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(payloadBytes)
}
