package main

import (
	"fmt"
	"sync"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The layout of simd.CodeSlice, of simd.groupQueue and of the codes.
const (
	sliceStartOffset, sliceEndOffset, sliceSize = 24, 28, 40
	entrySize, tagSize                          = 16, 4
	columnBytes, groupRows, blockGroups         = 16, 4, 4
	streamCount                                 = 16
	scaleBits                                   = 13
	rowOffsetBits, rowMaskShift                 = 16, 28
)

// emitListGroups emits the expansion of slices into the entries and the tags of their groups. It writes 8 groups at a
// time, so that a short slice has no branch that depends on its length.
func emitListGroups() {
	declareFunction("listGroupsAVX2", "func(slices *byte, sliceCount, groupBytes int, firstTag uint32, "+
		"entries *byte, tags *uint32, minCount int) (listedCount, groupCount int)")
	const stepGroups = 8
	offsets := GLOBL("groupOffsets", RODATA|NOPTR)
	for group := range stepGroups {
		DATA(4*group, U32(groupRows*group|0xf<<rowMaskShift))
	}
	slice, entries, tags := loadPointer("slices"), loadPointer("entries"), loadPointer("tags")
	firstTags, firstStep, step := avx2.broadcastMemory(getParameter("firstTag")), YMM(), YMM()
	VPADDD(offsets, firstTags, firstTags)
	sliceStep, tagStep := avx2.broadcastConstant(1<<rowOffsetBits), avx2.broadcastConstant(stepGroups*groupRows)
	VMOVQ(loadInteger("groupBytes"), firstStep.AsX())
	VPERM2I128(U8(0x00), firstStep, firstStep, step)
	VPADDQ(step, step, step)
	VPERM2I128(U8(0x08), firstStep, firstStep, firstStep)
	listedCount, groupCount, ones := GP64(), GP64(), GP32()
	XORQ(listedCount, listedCount)
	XORQ(groupCount, groupCount)
	MOVL(U32(0xffffffff), ones)

	Label("slice")
	start, end, endGroup, next := GP64(), GP64(), GP64(), GP64()
	MOVL(slice.Offset(sliceStartOffset), start.As32())
	MOVL(slice.Offset(sliceEndOffset), end.As32())
	LEAQ(Mem{Base: end}.Offset(groupRows-1), endGroup)
	MOVQ(start, next)
	ANDQ(I8(-groupRows), next)
	SUBQ(next, endGroup)
	SHRQ(U8(2), endGroup)
	ADDQ(groupCount, endGroup)
	pair, groupTags, entry := YMM(), YMM(), GP64()
	VBROADCASTI128(slice, pair)
	VPADDQ(firstStep, pair, pair)
	VMOVDQA(firstTags, groupTags)
	MOVQ(groupCount, next)
	Label("groups")
	IMUL3Q(U8(entrySize), next, entry)
	for index := range stepGroups / 2 {
		VMOVDQU(pair, entries.Idx(entry, 1).Offset(2*entrySize*index))
		VPADDQ(step, pair, pair)
	}
	VMOVDQU(groupTags, tags.Idx(next, tagSize))
	VPADDD(tagStep, groupTags, groupTags)
	ADDQ(U8(stepGroups), next)
	CMPQ(next, endGroup)
	JB(LabelRef("groups"))
	Comment("Clear the bits of the rows before start, and from end on.")
	ANDL(U8(groupRows-1), start.As32())
	SHRXL(start.As32(), ones, start.As32())
	ANDL(start.As32(), tags.Idx(groupCount, tagSize))
	NEGL(end.As32())
	ANDL(U8(groupRows-1), end.As32())
	SHLXL(end.As32(), ones, end.As32())
	ROLL(U8(rowMaskShift), end.As32())
	ANDL(end.As32(), tags.Idx(endGroup, tagSize).Offset(-tagSize))
	MOVQ(endGroup, groupCount)
	VPADDD(sliceStep, firstTags, firstTags)
	ADDQ(U8(sliceSize), slice.Base)
	INCQ(listedCount)
	CMPQ(groupCount, getParameter("minCount"))
	JGE(LabelRef("done"))
	CMPQ(listedCount, getParameter("sliceCount"))
	JB(LabelRef("slice"))
	Label("done")
	Store(listedCount, ReturnIndex(0))
	Store(groupCount, ReturnIndex(1))
	emitReturn()
}

// blockCursor addresses one column of each of a block's groups.
type blockCursor [blockGroups]Mem

// streamLayout addresses an array of a simd.groupQueue. Consecutive blocks take one group from each stream in turn.
type streamLayout struct {
	// These are the bytes of one stream's elements, and of three.
	stride, tripleStride reg.Register
}

func newStreamLayout(elementSize int) streamLayout {
	layout := streamLayout{loadInteger("blockCount"), GP64()}
	if factor := elementSize * blockGroups / streamCount; factor > 1 {
		IMUL3Q(U8(factor), layout.stride, layout.stride)
	}
	LEAQ(Mem{Base: layout.stride}.Idx(layout.stride, 2), layout.tripleStride)
	return layout
}

// locateBlock returns the elements of the block that starts at first.
func (l streamLayout) locateBlock(first Mem) blockCursor {
	return blockCursor{first, first.Idx(l.stride, 1), first.Idx(l.stride, 2), first.Idx(l.tripleStride, 1)}
}

// advanceBlock moves entry to the next block. queueEnd holds the address after the last entry, and turnBytes the
// distance from there back to the second entry.
func (l streamLayout) advanceBlock(entry, queueEnd, turnBytes Mem) {
	wrapped := GP64()
	LEAQ(entry.Idx(l.stride, blockGroups), entry.Base)
	MOVQ(entry.Base, wrapped)
	SUBQ(turnBytes, wrapped)
	CMPQ(entry.Base, queueEnd)
	CMOVQCC(wrapped, entry.Base)
}

// loadBlockCursor starts at the first column of the groups of entries.
func loadBlockCursor(entries blockCursor) (cursor blockCursor) {
	for index := range cursor {
		cursor[index] = Mem{Base: GP64()}
		MOVQ(entries[index], cursor[index].Base)
	}
	return cursor
}

func (c blockCursor) advanceColumns(count int) {
	for _, group := range c {
		ADDQ(U8(count*columnBytes), group.Base)
	}
}

// broadcastLane repeats 16 bytes. Unlike a load into a part of a register, it ends the life of the whole register.
func (t target) broadcastLane(address Mem) reg.VecVirtual {
	vector := t.newVector()
	if t == avx512 {
		VBROADCASTI32X4(address, vector)
	} else {
		VBROADCASTI128(address, vector)
	}
	return vector
}

// loadColumn returns vector number index of the current column.
func (t target) loadColumn(cursor blockCursor, index int) reg.VecVirtual {
	groups := cursor[index*t.width/columnBytes:]
	vector := t.broadcastLane(groups[0])
	if t == avx2 {
		VINSERTI128(U8(1), groups[1], vector, vector)
		return vector
	}
	for lane := 1; lane < blockGroups; lane++ {
		VINSERTI32X4(U8(lane), groups[lane], vector, vector)
	}
	return vector
}

// prefetchBlock loads the groups of a block into the second-level cache, which can wait for more lines at once than the
// first.
func prefetchBlock(entries blockCursor, factorsOffset reg.Register) {
	cursor, offset := loadBlockCursor(entries), GP64()
	XORQ(offset, offset)
	Label("line")
	for _, group := range cursor {
		PREFETCHT1(group.Idx(offset, 1))
	}
	ADDQ(U8(64), offset)
	CMPQ(offset, factorsOffset)
	JB(LabelRef("line"))
	for _, group := range cursor {
		PREFETCHT1(group.Idx(factorsOffset, 1))
	}
}

func (t target) broadcastMemory(address Mem) reg.VecVirtual {
	vector := t.newVector()
	VBROADCASTSS(address, vector)
	return vector
}

// hoistBroadcast returns an emitter of a broadcast value. AVX-512 has enough registers to load it only here.
func (t target) hoistBroadcast(address Mem) func() reg.VecVirtual {
	if t == avx2 {
		return func() reg.VecVirtual { return t.broadcastMemory(address) }
	}
	vector := t.broadcastMemory(address)
	return func() reg.VecVirtual { return vector }
}

// sumWordsEmitter adds the table entries of one block, advances the cursor to the block's factors, and returns
// the int32 sums of its 16 rows.
type sumWordsEmitter func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual

// emitScanCodes emits the loop over the blocks of a simd.groupQueue. Each iteration prefetches the block that is
// lookahead later.
func (t target) emitScanCodes(prepare func(), sumWords sumWordsEmitter) {
	declareFunction("scanCodes"+t.suffix, "func(entries *byte, tags *uint32, blockCount, lookahead int, "+
		"table *byte, wordCount int, multiplier, total, cutoff float32, output *float32, rows *uint32) int")
	constants := GLOBL("scanConstants"+t.suffix, RODATA|NOPTR)
	for lane := range blockGroups * groupRows {
		DATA(4*lane, U32(lane%groupRows))
	}
	for index, value := range []U32{0xff7fffff, 0x7f7fffff, 1<<rowMaskShift - 1} {
		DATA(64+4*index, value)
	}
	laneRows, lowest := constants, constants.Offset(64)
	multiplier, cutoff := t.hoistBroadcast(getParameter("multiplier")), t.hoistBroadcast(getParameter("cutoff"))
	total := t.hoistBroadcast(getParameter("total"))
	prepare()

	layout, entry, upcoming := newStreamLayout(entrySize), loadPointer("entries"), loadPointer("entries")
	queueEnd, turnBytes, value := AllocLocal(8), AllocLocal(8), GP64()
	IMUL3Q(U8(streamCount), layout.stride, value)
	MOVQ(value, turnBytes)
	SUBQ(U8(entrySize), turnBytes)
	ADDQ(entry.Base, value)
	MOVQ(value, queueEnd)
	outputCount, remaining, factorsOffset := GP64(), loadInteger("blockCount"), loadInteger("wordCount")
	XORQ(outputCount, outputCount)
	ADDQ(getParameter("lookahead"), remaining)
	IMUL3Q(U8(columnBytes), factorsOffset, factorsOffset)
	Label("block")
	CMPQ(remaining, getParameter("lookahead"))
	JLE(LabelRef("scan"))
	prefetchBlock(layout.locateBlock(upcoming), factorsOffset)
	layout.advanceBlock(upcoming, queueEnd, turnBytes)
	Label("scan")
	CMPQ(remaining, getParameter("blockCount"))
	JG(LabelRef("nextBlock"))
	entries := layout.locateBlock(entry)
	cursor := loadBlockCursor(entries)
	for index, sum := range sumWords(cursor, loadPointer("table"), loadInteger("wordCount")) {
		bound, factors, next := t.newVector(), t.loadColumn(cursor, index), fmt.Sprint("next", index)
		terms, margin := t.loadColumn(entries, index), t.newVector()
		VPSHUFD(U8(0xff), terms, margin)
		VPSHUFD(U8(0xaa), terms, bound)
		VCVTDQ2PS(sum, sum)
		VSUBPS(margin, total(), margin)
		VFMADD132PS(multiplier(), margin, sum)
		VADDPS(factors, bound, bound)
		VPSLLD(U8(32-scaleBits), factors, factors)
		VPSRLD(U8(1), factors, factors)
		VFMADD231PS(factors, sum, bound)
		selectRows := t.compareBounds(bound, cutoff(), LabelRef(next))

		tag := Mem{Base: GP64()}
		MOVQ(entry.Base, tag.Base)
		SUBQ(getParameter("entries"), tag.Base)
		SHRQ(U8(2), tag.Base)
		ADDQ(getParameter("tags"), tag.Base)
		Comment("The first element of each lane is a tag.")
		isValid, rows := t.newVector(), t.loadColumn(newStreamLayout(tagSize).locateBlock(tag), index)
		VPSHUFD(U8(0), rows, rows)
		VPSLLVD(laneRows, rows, isValid)
		VPADDD(laneRows, rows, rows)
		VANDPS(t.broadcastMemory(lowest.Offset(8)), rows, rows)
		Comment("NaN becomes the lowest value.")
		VMAXPS(t.broadcastMemory(lowest), bound, bound)
		VMINPS(t.broadcastMemory(lowest.Offset(4)), bound, bound)
		selected := selectRows(isValid, bound, rows)
		VMOVUPS(bound, loadPointer("output").Idx(outputCount, 4))
		VMOVUPS(rows, loadPointer("rows").Idx(outputCount, 4))
		POPCNTL(selected.As32(), selected.As32())
		ADDQ(selected, outputCount)
		Label(next)
	}
	layout.advanceBlock(entry, queueEnd, turnBytes)
	Label("nextBlock")
	DECQ(remaining)
	JNZ(LabelRef("block"))
	Store(outputCount, ReturnIndex(0))
	emitReturn()
}

// rowSelector returns the bit mask of the lanes that have passed and whose isValid is negative. It moves those lanes of
// vectors to the front.
type rowSelector func(isValid reg.VecVirtual, vectors ...reg.VecVirtual) reg.GPVirtual

// compareBounds jumps to skip if every bound is greater than cutoff.
func (t target) compareBounds(bounds, cutoff reg.VecVirtual, skip LabelRef) rowSelector {
	selected := GP64()
	if t == avx512 {
		passed := K()
		VCMPPS(notGreater, cutoff, bounds, passed)
		KORTESTW(passed, passed)
		JZ(skip)
		return func(isValid reg.VecVirtual, vectors ...reg.VecVirtual) reg.GPVirtual {
			valid := K()
			VPMOVD2M(isValid, valid)
			KANDW(valid, passed, passed)
			KMOVW(passed, selected.As32())
			for _, vector := range vectors {
				VCOMPRESSPS(vector, passed, vector)
			}
			return selected
		}
	}
	passed := YMM()
	VCMPPS(notGreater, cutoff, bounds, passed)
	VTESTPS(passed, passed)
	JZ(skip)
	return func(isValid reg.VecVirtual, vectors ...reg.VecVirtual) reg.GPVirtual {
		orders, order := GP64(), YMM()
		VPAND(isValid, passed, passed)
		VMOVMSKPS(passed, selected.As32())
		LEAQ(declareLaneOrders(), orders)
		VPMOVZXBD(Mem{Base: orders}.Idx(selected, 8), order)
		for _, vector := range vectors {
			VPERMPS(vector, order, vector)
		}
		return selected
	}
}

// declareLaneOrders returns a table with the indexes of the set bits of each byte value, in 8 bytes.
var declareLaneOrders = sync.OnceValue(func() Mem {
	table := GLOBL("laneOrders", RODATA|NOPTR)
	for mask := range 256 {
		var order U64
		for lane := 7; lane >= 0; lane-- {
			if mask>>lane&1 != 0 {
				order = order<<8 | U64(lane)
			}
		}
		DATA(8*mask, order)
	}
	return table
})

// emitScanCodesAVX512 looks up the 8 nibbles of each row's word with two VPERMB. Bits 4 and 5 of an
// index select the table of the byte's position in the word.
func emitScanCodesAVX512() {
	var nibbleMask, positions, ones reg.VecVirtual
	avx512.emitScanCodes(func() {
		nibbleMask, positions = avx512.broadcastConstant(0x0f0f0f0f), avx512.broadcastConstant(0x30201000)
		ones = avx512.broadcastConstant(0x01010101)
	}, func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual {
		sum := avx512.newZero()
		addColumn := func(low reg.VecVirtual, word int) {
			const andThenOr = U8(0xea)
			high := ZMM()
			VPSRLD(U8(4), low, high)
			VPTERNLOGD(andThenOr, positions, nibbleMask, low)
			VPTERNLOGD(andThenOr, positions, nibbleMask, high)
			VPERMB(table.Offset(128*word), low, low)
			VPERMB(table.Offset(128*word+64), high, high)
			VPADDB(low, high, low)
			VPDPBUSD(ones, low, sum)
		}
		Comment("Two columns of two groups take one insertion.")
		addWords := func(count int) {
			for word := 0; word < count; word += 2 {
				halves := []reg.VecVirtual{ZMM(), ZMM()}
				for index, half := range halves {
					VBROADCASTI64X4(cursor[2*index].Offset(word*columnBytes), half)
					VINSERTI64X4(U8(1), cursor[2*index+1].Offset(word*columnBytes), half, half)
				}
				for index, lanes := range []U8{0x88, 0xdd} {
					column := ZMM()
					VSHUFI32X4(lanes, halves[1], halves[0], column)
					addColumn(column, word+index)
				}
			}
		}
		const stepWords = 4
		SUBQ(U8(stepWords), wordCount)
		JL(LabelRef("rest"))
		Label("words")
		addWords(stepWords)
		cursor.advanceColumns(stepWords)
		ADDQ(U32(128*stepWords), table.Base)
		SUBQ(U8(stepWords), wordCount)
		JGE(LabelRef("words"))
		Label("rest")
		ADDQ(U8(stepWords), wordCount)
		JZ(LabelRef("factors"))
		Label("word")
		addColumn(avx512.loadColumn(cursor, 0), 0)
		cursor.advanceColumns(1)
		ADDQ(U32(128), table.Base)
		DECQ(wordCount)
		JNZ(LabelRef("word"))
		Label("factors")
		return []reg.VecVirtual{sum}
	})
}

// emitScanCodesAVX2 transposes two words at a time, so that each 128-bit lane holds one byte position of all 16 rows
// and VPSHUFB can use that position's table. After an odd word it reads the factors, whose tables are zero.
func emitScanCodesAVX2() {
	transpose := GLOBL("transposeIndexes", RODATA|NOPTR)
	for index, value := range []U64{0x0d0905010c080400, 0x0f0b07030e0a0602} {
		DATA(index*8, value)
	}
	var byteOrder, nibbleMask, ones reg.VecVirtual
	avx2.emitScanCodes(func() {
		byteOrder = YMM()
		VBROADCASTI128(transpose, byteOrder)
		nibbleMask, ones = avx2.broadcastConstant(0x0f0f0f0f), avx2.broadcastConstant(0x01010101)
	}, func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual {
		sums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("group")
		partialSums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("words")
		var groups [blockGroups]reg.VecVirtual
		for index := range groups {
			groups[index] = YMM()
			VMOVDQU(cursor[index], groups[index])
			VPSHUFB(byteOrder, groups[index], groups[index])
		}
		for half, unpack := range []func(...Op){VPUNPCKLDQ, VPUNPCKHDQ} {
			left, right, entries := YMM(), YMM(), []reg.VecVirtual{YMM(), YMM()}
			unpack(groups[1], groups[0], left)
			unpack(groups[3], groups[2], right)
			VPUNPCKLQDQ(right, left, entries[0])
			VPUNPCKHQDQ(right, left, entries[1])
			for index, low := range entries {
				high, lookup := YMM(), YMM()
				VPSRLW(U8(4), low, high)
				for nibble, indexes := range []reg.VecVirtual{low, high} {
					VPAND(nibbleMask, indexes, indexes)
					VMOVDQU(table.Offset(64*(2*half+index)+32*nibble), lookup)
					VPSHUFB(indexes, lookup, indexes)
				}
				VPADDB(high, low, low)
			}
			for index, unpack := range []func(...Op){VPUNPCKLBW, VPUNPCKHBW} {
				pairs := YMM()
				unpack(entries[1], entries[0], pairs)
				VPMADDUBSW(ones, pairs, pairs)
				VPADDW(pairs, partialSums[index], partialSums[index])
			}
		}
		cursor.advanceColumns(2)
		ADDQ(U32(256), table.Base)
		SUBQ(U8(2), wordCount)
		JLE(LabelRef("widen"))
		Comment("The 16-bit sums hold at most 64 words.")
		TESTQ(U32(62), wordCount)
		JNZ(LabelRef("words"))
		Label("widen")
		for index, partialSum := range partialSums {
			upper := YMM()
			VEXTRACTI128(U8(1), partialSum, upper.AsX())
			VPADDW(partialSum.AsX(), upper.AsX(), upper.AsX())
			VPMOVZXWD(upper.AsX(), upper)
			VPADDD(upper, sums[index], sums[index])
		}
		TESTQ(wordCount, wordCount)
		JG(LabelRef("group"))
		JZ(LabelRef("factors"))
		for _, group := range cursor {
			SUBQ(U8(columnBytes), group.Base)
		}
		Label("factors")
		return sums
	})
}
