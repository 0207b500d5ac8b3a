package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// emitExpandFields deposits the fields of 8 bytes at a time, without a branch.
func emitExpandFields() {
	declareFunction("expandFieldsBMI2", "func(values *byte, mask uint64, data *byte, position, width, base uint64)")
	values, mask, data := loadPointer("values"), loadInteger("mask"), loadPointer("data")
	position, width, base := loadInteger("position"), loadInteger("width"), loadInteger("base")
	lowBits, fieldMask := GP64(), GP64()
	MOVQ(U64(0x0101010101010101), lowBits)
	IMULQ(lowBits, base)
	MOVQ(I32(-1), fieldMask)
	BZHIQ(width, fieldMask, fieldMask)
	for step := range 8 {
		selected, fields, scratch := GP64(), GP64(), GP64()
		PDEPQ(lowBits, mask, selected)
		SHRQ(U8(8), mask)
		MOVQ(position, scratch)
		SHRQ(U8(3), scratch)
		MOVQ(data.Idx(scratch, 1), fields)
		MOVQ(position, scratch)
		ANDQ(U8(7), scratch)
		SHRXQ(scratch, fields, fields)
		MOVQ(selected, scratch)
		IMULQ(fieldMask, scratch)
		PDEPQ(scratch, fields, fields)
		POPCNTQ(scratch, scratch)
		ADDQ(scratch, position)
		ADDQ(base, fields)
		XORQ(lowBits, selected)
		IMUL3Q(U32(255), selected, selected)
		ORQ(selected, fields)
		MOVQ(fields, values.Offset(8*step))
	}
	RET()
}
