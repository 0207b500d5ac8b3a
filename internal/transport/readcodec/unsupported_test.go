package readcodec

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func decodeAndCheck(t *testing.T, request *seguepb.ReadRequest) error {
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	var decoder RequestDecoder
	require.NoError(t, decoder.DecodeRequest(encoded))
	return CheckSupport(&decoder.Request)
}

// The requests are built from the descriptor, so a nested message that CheckSupport omits fails this test.
func TestUnknownFieldIsRefusedInEveryNestedMessage(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	for range 100 {
		request := &seguepb.ReadRequest{}
		fillMessage(random, request.ProtoReflect(), 0)
		request.RequiredFeatures = uint64(feature.GetSupported())
		require.NoError(t, decodeAndCheck(t, request))
		require.Zero(t, testing.AllocsPerRun(1, func() { _ = CheckSupport(request) }))
		require.NoError(t, protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
			if message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
				message.SetUnknown(unknownField)
				require.ErrorContains(t, decodeAndCheck(t, request), "field 999 of", "path %v", values.Path)
				message.SetUnknown(nil)
			}
			return nil
		}))
	}
}

func TestUnknownFeatureIsRefused(t *testing.T) {
	require.ErrorIs(t, decodeAndCheck(t, &seguepb.ReadRequest{RequiredFeatures: 1 << 63}), feature.ErrUnsupported)
}
