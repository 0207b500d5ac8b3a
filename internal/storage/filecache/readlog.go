package filecache

import "unsafe"

// readLogBlocks is the number of blocks that a ReadLog holds.
const readLogBlocks = 64

// ReadLog verifies the blocks that one goroutine has read, once for all nearby reads of a block. Damage fails the group
// of the block's verifier. The zero value is empty.
type ReadLog struct {
	// blocks is indexed by the block's number in the address space, modulo its length.
	blocks [readLogBlocks]loggedBlock
}

// loggedBlock has some bytes of an unverified block, or none.
type loggedBlock struct {
	verifier *BlockVerifier
	data     []byte
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// AddRead records the blocks of data, and verifies those that they displace. It returns the number of new blocks.
func (l *ReadLog) AddRead(verifier *BlockVerifier, data []byte) (blockCount int) {
	for len(data) > 0 {
		// A mapping starts at a multiple of BlockBytes.
		address := getAddress(data)
		length := min(len(data), BlockBytes-int(address%BlockBytes))
		slot := &l.blocks[address/BlockBytes%readLogBlocks]
		if getAddress(slot.data)/BlockBytes != address/BlockBytes {
			slot.verifyBlock()
			*slot = loggedBlock{verifier, data[:length]}
			blockCount++
		}
		data = data[length:]
	}
	return blockCount
}

// VerifyReads verifies the remaining blocks, and empties the log.
func (l *ReadLog) VerifyReads() {
	for index := range l.blocks {
		l.blocks[index].verifyBlock()
	}
	*l = ReadLog{}
}

func (b *loggedBlock) verifyBlock() {
	if b.verifier != nil {
		_ = b.verifier.VerifyBytes(b.data)
	}
}
