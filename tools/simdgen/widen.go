package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func (t target) emitWidenings() {
	t.emitWidening("widenFloat16", func(source Mem, values reg.VecVirtual) { VCVTPH2PS(source, values) })
	t.emitWidening("widenBFloat16", func(source Mem, values reg.VecVirtual) {
		VPMOVZXWD(source, values)
		VPSLLD(U8(16), values, values)
	})
}

// emitWidening emits the conversion of count 16-bit values, where count is a positive multiple of 16.
func (t target) emitWidening(name string, convert func(source Mem, values reg.VecVirtual)) {
	declareFunction(name+t.suffix, "func(destination *float32, source *uint16, count int)")
	destination, source, count := loadPointer("destination"), loadPointer("source"), loadInteger("count")
	Label("loop")
	for offset := 0; offset < 64; offset += t.width {
		values := t.newVector()
		convert(source.Offset(offset/2), values)
		VMOVUPS(values, destination.Offset(offset))
	}
	ADDQ(U8(32), source.Base)
	ADDQ(U8(64), destination.Base)
	SUBQ(U8(16), count)
	JNZ(LabelRef("loop"))
	emitReturn()
}
