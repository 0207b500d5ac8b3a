// Package codebook encodes the codebook file, which all generations share.
package codebook

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// Version is the only codebook format version.
const Version = 1

// header starts the payload, in little-endian order. It is followed by the curve (two float32 per
// point), the mean (float32), the centroid scales and rank biases (float32), the group sizes (uint32)
// and the centroid codes (int8).
type header struct {
	Dimension, Metric, ListCount, GroupCount, PointCount                      uint32
	RotationSeed, RowCount                                                    uint64
	QueryNorm, MedianContrast, ContrastExponent, TypicalDistance, GroupFactor float32
}

// Encode returns the sealed file of codebook.
func Encode(codebook *rabitq.Codebook) []byte {
	parameters := codebook.Parameters
	calibration := parameters.Calibration
	object, err := binary.Append(format.NewObject(0), binary.LittleEndian, header{
		Dimension: uint32(parameters.Dimension),
		Metric:    uint32(parameters.Metric),
		ListCount: uint32(
			codebook.ListCount(),
		),
		GroupCount:       uint32(len(parameters.GroupSizes)),
		PointCount:       uint32(len(calibration.Curve)),
		RotationSeed:     parameters.RotationSeed,
		RowCount:         calibration.RowCount,
		QueryNorm:        parameters.QueryNorm,
		MedianContrast:   calibration.MedianContrast,
		ContrastExponent: calibration.ContrastExponent,
		TypicalDistance:  calibration.TypicalDistance,
		GroupFactor:      calibration.GroupFactor,
	})
	if err != nil {
		panic(fmt.Sprintf("the codebook header has no fixed size: %v", err))
	}
	var floats []float32
	for _, point := range calibration.Curve {
		floats = append(floats, point.NeighborCount, point.ProbeCount)
	}
	floats = slices.Concat(floats, parameters.Mean, parameters.CentroidScales, parameters.RankBiases)
	return format.Seal(
		format.KindCodebook,
		Version,
		slices.Concat(
			object,
			column.Cast[byte](floats),
			column.Cast[byte](parameters.GroupSizes),
			column.Cast[byte](parameters.CentroidCodes),
		),
	)
}

// Decode verifies a codebook file. The result does not alias data.
func Decode(data []byte) (*rabitq.Codebook, error) {
	payload, err := format.Open(format.KindCodebook, Version, data)
	if err != nil {
		return nil, err
	}
	var h header
	headerSize, err := binary.Decode(payload, binary.LittleEndian, &h)
	if err != nil || h.Dimension > rabitq.MaxDimension {
		return nil, format.NewCorruptError(format.KindCodebook, "payload of %d bytes has no valid header", len(payload))
	}
	dimension, listCount, curveLength := int(h.Dimension), int(h.ListCount), 2*int(h.PointCount)
	groupsOffset := headerSize + 4*(curveLength+dimension+2*listCount)
	codesOffset := groupsOffset + 4*int(h.GroupCount)
	if expected := codesOffset + listCount*rabitq.GetCodeDimension(dimension); len(payload) != expected {
		return nil, format.NewCorruptError(
			format.KindCodebook,
			"payload length is %d, expected %d for %d lists of dimension %d",
			len(payload),
			expected,
			listCount,
			dimension,
		)
	}
	floats := slices.Clone(column.Cast[float32](payload[headerSize:groupsOffset]))
	calibration := rabitq.Calibration{
		RowCount:         h.RowCount,
		MedianContrast:   h.MedianContrast,
		ContrastExponent: h.ContrastExponent,
		TypicalDistance:  h.TypicalDistance,
		GroupFactor:      h.GroupFactor,
	}
	for point := range slices.Chunk(floats[:curveLength], 2) {
		calibration.Curve = append(calibration.Curve, rabitq.CurvePoint{NeighborCount: point[0], ProbeCount: point[1]})
	}
	codebook, err := rabitq.NewCodebook(rabitq.Parameters{
		Dimension:      dimension,
		Metric:         seguepb.Metric(h.Metric),
		RotationSeed:   h.RotationSeed,
		QueryNorm:      h.QueryNorm,
		Mean:           floats[curveLength:][:dimension],
		CentroidScales: floats[curveLength+dimension:][:listCount],
		RankBiases:     floats[curveLength+dimension+listCount:],
		GroupSizes:     slices.Clone(column.Cast[uint32](payload[groupsOffset:codesOffset])),
		CentroidCodes:  slices.Clone(column.Cast[int8](payload[codesOffset:])),
		Calibration:    calibration,
	})
	if err != nil {
		return nil, format.NewCorruptError(format.KindCodebook, "%v", err)
	}
	return codebook, nil
}
