package ivf

import (
	"encoding/binary"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// hasPlanFlag in the probe count means that the transformed query and its code table follow the header.
const hasPlanFlag = 1 << 31

func (c *Codebook) getPlanSize() int {
	return 4*(3+c.CodeDimension) + simd.GetEncodedTableSize(c.CodeDimension)
}

func (r *ranker) appendPlan(encoded []byte) []byte {
	encoded = append(encoded, column.Cast[byte]([]float32{r.intercept, r.slope, r.squaredNorm})...)
	r.sentTable.Build(r.query)
	return r.sentTable.AppendTable(append(encoded, column.Cast[byte](r.query)...))
}

// decodePlan replaces setQuery and the build of the table.
func (p *plan) decodePlan(encoded []byte) bool {
	c := p.codebook
	if len(encoded) < probesHeaderSize+c.getPlanSize() || binary.LittleEndian.Uint32(encoded[8:])&hasPlanFlag == 0 {
		return false
	}
	encoded = encoded[probesHeaderSize:][:c.getPlanSize()]
	p.resetRanker(c)
	p.intercept, p.slope, p.squaredNorm = readFloat(encoded), readFloat(encoded[4:]), readFloat(encoded[8:])
	queryBytes := copy(column.Cast[byte](p.query), encoded[12:])
	return p.table.DecodeTable(encoded[12+queryBytes:], c.CodeDimension)
}
