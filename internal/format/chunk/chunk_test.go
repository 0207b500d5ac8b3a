package chunk

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

var testIdentity = Identity{Log: 2, Sequence: 9, OwnerNonce: 0x1122334455667788}

func encodeSample() []byte {
	object, _ := EncodeData(testIdentity, []RequestID{{1}}, []*seguepb.LogRecord{
		{CollectionId: 5, Range: &seguepb.HashRange{End: 16}, RowCount: 3, Version: 1, Data: []byte("abc")},
		{
			CollectionId: 6,
			Range:        &seguepb.HashRange{Start: 16, End: schema.HashSpace},
			RowCount:     1,
			Version:      2,
			Data:         []byte("12345678"),
		},
	})
	return object
}

func TestRandomChunksRoundTripWholeAndByRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		records := make([]*seguepb.LogRecord, 1+random.IntN(20))
		for i := range records {
			start := random.Uint64N(2)
			records[i] = &seguepb.LogRecord{
				CollectionId: random.Uint64N(3),
				Range:        &seguepb.HashRange{Start: start, End: start + 1},
				RowCount: 1 + random.Uint32N(
					50,
				),
				Version: 1 + random.Uint32N(2),
				Data:    slices.Repeat([]byte{byte(i)}, random.IntN(40)),
			}
		}
		require.NoError(t, ValidateRecords(records))
		object, expectedIndex := EncodeData(testIdentity, []RequestID{{1}, {byte(random.Uint32())}}, records)
		lastPositions := map[SectionKey]uint64{}
		for _, record := range records {
			key := MakeSectionKey(record.CollectionId, record.Range)
			require.Greater(t, record.Position, lastPositions[key], "the records of a section keep their order")
			lastPositions[key] = record.Position
		}

		indexEnd, err := GetIndexEnd(object[:FenceSize])
		require.NoError(t, err)
		index, err := DecodeIndex(object[:indexEnd])
		require.NoError(t, err)
		require.Equal(t, expectedIndex, index)
		require.Len(t, index.Sections, len(lastPositions))

		_, decoded, err := Decode(object)
		require.NoError(t, err)
		require.Len(t, decoded, len(records))
		slices.SortFunc(
			records,
			func(left, right *seguepb.LogRecord) int { return cmp.Compare(left.Position, right.Position) },
		)
		position := uint64(schema.MakePosition(testIdentity.Sequence, 0))
		for i, record := range decoded {
			require.True(t, proto.Equal(records[i], record))
			require.Equal(t, position, record.Position)
			position += uint64(record.RowCount)
		}
	}
}

func TestOnlyAFenceHasFenceSize(t *testing.T) {
	smallest, _ := EncodeData(
		testIdentity,
		nil,
		[]*seguepb.LogRecord{{Range: &seguepb.HashRange{End: 1}, RowCount: 1, Version: 1}},
	)
	for expected, object := range map[Type][]byte{Fence: EncodeFence(testIdentity), Release: EncodeRelease(testIdentity), Data: smallest} {
		index, _, err := Decode(object)
		require.NoError(t, err)
		assert.Equal(t, expected, index.Type)
		assert.Equal(t, testIdentity, index.Identity)
		assert.Equal(t, expected == Fence, len(object) == 64)
	}
}

// Stored chunks depend on these bytes.
func TestEncodingIsFrozen(t *testing.T) {
	assert.Equal(t, ""+
		"53454755060001002800000000000000133e8a128a0074e7200000008079f6e4"+
		"0200000002000000090000000000000088776655443322110000000000000000",
		hex.EncodeToString(EncodeFence(testIdentity)))
	assert.Equal(t, ""+
		"5345475506000100b80000000000000014b508e1a87ff34b800000002756d4d4"+
		"0100000002000000090000000000000088776655443322110100000002000000"+
		"0100000000000000000000000000000005000000000000000000000000000000"+
		"1000000000000000030000000100000018000000a4c2e61d0600000000000000"+
		"100000000000000000000000010000000100000001000000180000002ddc7935"+
		"0300000001000000030000000000000061626300000000000100000002000000"+
		"08000000000000003132333435363738",
		hex.EncodeToString(encodeSample()))
}

func TestEveryTruncationAndBitFlipIsCorrupt(t *testing.T) {
	for _, object := range [][]byte{encodeSample(), EncodeFence(testIdentity), EncodeRelease(testIdentity)} {
		for i := range object {
			_, _, err := Decode(object[:i])
			require.ErrorIs(t, err, format.ErrCorrupt, "length %d", i)
			damaged := slices.Clone(object)
			damaged[i] ^= 0x10
			_, _, err = Decode(damaged)
			require.ErrorIs(t, err, format.ErrCorrupt, "offset %d", i)
		}
	}
}

func TestRangeReadsDetectEveryBitFlip(t *testing.T) {
	for i := range encodeSample() {
		damaged := encodeSample()
		damaged[i] ^= 0x10
		require.ErrorIs(t, decodeByRange(damaged), format.ErrCorrupt, "offset %d", i)
	}
}

func TestFutureVersionIsUnsupported(t *testing.T) {
	object := format.Seal(format.KindChunk, Version+1, encodeSample())
	require.ErrorIs(t, decodeByRange(object), format.ErrUnsupportedVersion)
	_, _, err := Decode(object)
	require.ErrorIs(t, err, format.ErrUnsupportedVersion)
}

func decodeByRange(object []byte) error {
	index, err := DecodeIndex(object)
	if err != nil {
		return err
	}
	for _, section := range index.Sections {
		if _, err := DecodeSection(
			section,
			object[min(section.Offset, len(object)):min(section.Offset+section.Length, len(object))],
		); err != nil {
			return err
		}
	}
	return nil
}

// resealObject makes the index and section checksums valid where the lengths allow it.
func resealObject(object []byte) []byte {
	if len(object) < FenceSize {
		return object
	}
	indexEnd := min(
		max(indexOffset+int(binary.LittleEndian.Uint32(object[format.HeaderSize:])), FenceSize),
		len(object),
	)
	if index, err := DecodeIndex(sealObject(object, indexEnd)); err == nil {
		for i, section := range index.Sections {
			entry := object[indexEnd-(len(index.Sections)-i)*sectionEntrySize:]
			binary.LittleEndian.PutUint32(entry[36:], format.Checksum(object[section.Offset:][:section.Length]))
		}
	}
	return sealObject(object, indexEnd)
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeSample())
	f.Add(EncodeFence(testIdentity))
	f.Add(EncodeRelease(testIdentity))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		for _, object := range [][]byte{data, resealObject(slices.Clone(data))} {
			_, records, err := Decode(object)
			if err == nil && len(records) > 0 {
				require.NoError(t, ValidateRecords(records))
			}
			for _, err := range []error{err, decodeByRange(object)} {
				require.True(
					t,
					err == nil || errors.Is(err, format.ErrCorrupt) || errors.Is(err, format.ErrUnsupportedVersion),
					"%v",
					err,
				)
			}
		}
	})
}
