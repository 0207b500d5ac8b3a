package readcodec

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/api/seguepb"
)

// fillMessage sets most fields of message at random. It uses the descriptor, so it also covers new fields.
func fillMessage(random *rand.Rand, message protoreflect.Message, depth int) {
	makeValue := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		number := random.Uint64() >> random.IntN(64)
		switch field.Kind() {
		case protoreflect.MessageKind:
			fillMessage(random, empty.Message(), depth+1)
			return empty
		case protoreflect.BytesKind:
			return protoreflect.ValueOfBytes(fmt.Appendf(nil, "%*d", random.IntN(200), number))
		case protoreflect.StringKind:
			return protoreflect.ValueOfString(fmt.Sprint(number))
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number % 4))
		case protoreflect.BoolKind:
			return protoreflect.ValueOfBool(number%2 == 0)
		case protoreflect.FloatKind:
			return protoreflect.ValueOfFloat32(random.Float32())
		case protoreflect.DoubleKind:
			return protoreflect.ValueOfFloat64(random.Float64())
		case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
			return protoreflect.ValueOfUint32(uint32(number))
		case protoreflect.Sint64Kind, protoreflect.Int64Kind:
			return protoreflect.ValueOfInt64(int64(number) * int64(1-2*random.IntN(2)))
		}
		return protoreflect.ValueOfUint64(number)
	}
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case random.IntN(4) == 0 || depth > 3:
		case field.IsList():
			for list := message.Mutable(field).List(); random.IntN(3) > 0; {
				list.Append(makeValue(field, list.NewElement()))
			}
		default:
			message.Set(field, makeValue(field, message.NewField(field)))
		}
	}
}

func encodeRandomMessage(t *testing.T, random *rand.Rand, message proto.Message) []byte {
	fillMessage(random, message.ProtoReflect(), 0)
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func TestDecodersAgreeWithTheLibraryOnValidMergedAndCorruptInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var requests RequestDecoder
	var responses ResponseDecoder
	for actual, decode := range map[proto.Message]func([]byte) error{&requests.Request: requests.DecodeRequest, &responses.Response: responses.DecodeResponse} {
		newMessage := func() proto.Message { return actual.ProtoReflect().New().Interface() }
		for round := range 3000 {
			encoded := encodeRandomMessage(t, random, newMessage())
			if round%3 == 1 {
				encoded = append(encoded, encodeRandomMessage(t, random, newMessage())...)
			} else if round%3 == 2 && len(encoded) > 0 {
				encoded[random.IntN(min(len(encoded), 64))] = byte(random.Uint32())
			}
			expected := newMessage()
			expectedError, err := proto.Unmarshal(encoded, expected), decode(encoded)
			require.Equal(
				t,
				expectedError == nil,
				err == nil,
				"input %x: errors %v and %v",
				encoded,
				expectedError,
				err,
			)
			require.True(t, err != nil || proto.Equal(expected, actual), "input %x", encoded)
		}
	}
}

func TestResponseIsEncodedAsByTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		response := &seguepb.ReadResponse{}
		expected := encodeRandomMessage(t, random, response)
		encoded, err := (*Response)(response).AppendBinary([]byte{})
		require.NoError(t, err)
		require.Equal(t, string(expected), string(encoded), "AppendBinary must encode every field of %v", response)
		requestID, err := FindRequestID(encoded)
		require.NoError(t, err)
		require.Equal(t, response.RequestId, requestID)
	}
}

func TestCallFieldsMergeWithTheSharedFieldsAndDecodeWithoutAllocation(t *testing.T) {
	expected := &seguepb.ReadRequest{
		CollectionId: 7,
		Limit:        10,
		Search:       &seguepb.Search{Vectors: []byte{1, 2, 3, 4}, Probes: [][]byte{{5}}},
	}
	encoded, err := proto.Marshal(expected)
	require.NoError(t, err)
	expected.RequestId, expected.ShardIds, expected.Search.HashFraction = 1<<40, []uint32{0, 300}, 0.25
	encoded = AppendCallFields(encoded, expected.RequestId, expected.ShardIds, 0.25)
	var decoder RequestDecoder
	require.Zero(t, testing.AllocsPerRun(10, func() { err = decoder.DecodeRequest(encoded) }))
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, &decoder.Request), "decoded %v", &decoder.Request)
}
