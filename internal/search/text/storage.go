package text

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/segue-db/segue/internal/base/preempt"
)

const (
	// termTime is the work of adding a term to the dictionary, for a Checkpoint.
	termTime = 50 * time.Nanosecond
	// verifiedStepBytes are verified in about verifiedStepTime, between two checkpoints.
	verifiedStepBytes, verifiedStepTime = 256 << 10, 32 * time.Microsecond
)

// dictionarySeed makes the builds of one process from equal values equal.
var dictionarySeed = maphash.MakeSeed()

// buildDictionary replaces termIDs by names and slots, which have no pointers. It reports false if checkpoint has stopped.
func (x *Index) buildDictionary(checkpoint *preempt.Checkpoint) bool {
	for term, termID := range x.termIDs {
		x.terms[termID+1].firstNameByte = len(term)
	}
	for termID := range len(x.termIDs) {
		x.terms[termID+1].firstNameByte += x.terms[termID].firstNameByte
	}
	x.names = make([]byte, x.terms[len(x.termIDs)].firstNameByte)
	for term, termID := range x.termIDs {
		if copy(x.getName(termID), term); checkpoint.ShouldStop(termTime) {
			return false
		}
	}
	x.slots, x.termIDs = make([]uint32, 1<<bits.Len(uint(len(x.termIDs)*3/2))), nil
	for termID := range uint32(len(x.terms) - 1) {
		slot := int(maphash.Bytes(dictionarySeed, x.getName(termID))) & (len(x.slots) - 1)
		for x.slots[slot] != 0 {
			slot = (slot + 1) & (len(x.slots) - 1)
		}
		if x.slots[slot] = termID + 1; checkpoint.ShouldStop(termTime) {
			return false
		}
	}
	return true
}

func (x *Index) getName(termID uint32) []byte {
	return x.names[x.terms[termID].firstNameByte:x.terms[termID+1].firstNameByte]
}

// findStoredList verifies what it has read of the dictionary.
func (x *Index) findStoredList(term []byte) postingList {
	slot := int(maphash.Bytes(dictionarySeed, term))
	// The bound ends the search in a damaged table without an empty slot.
	for range x.slots {
		slot &= len(x.slots) - 1
		entry := x.slots[slot]
		if verifyArray(x, x.slots[slot:slot+1]); entry == 0 {
			break
		}
		name, list := x.getName(entry-1), x.getList(entry-1)
		isEqual := bytes.Equal(name, term)
		verifyArray(x, x.terms[entry-1:entry+1])
		if verifyArray(x, name); isEqual {
			return list
		}
		slot++
	}
	return postingList{}
}

func viewBytes[Element any](array []Element) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), len(array)*int(unsafe.Sizeof(array[0])))
}

// rebindArray makes array alias the start of data, and returns the rest of data.
func rebindArray[Element any](array *[]Element, data []byte) []byte {
	sizeBytes := len(viewBytes(*array))
	*array = nil
	if sizeBytes > 0 {
		*array = unsafe.Slice((*Element)(unsafe.Pointer(&data[0])), sizeBytes/int(unsafe.Sizeof((*array)[0])))
	}
	return data[sizeBytes:]
}

// listArrays returns the arrays of an immutable index whose size depends on its values, by descending alignment.
func (x *Index) listArrays() [][]byte {
	return [][]byte{viewBytes(x.terms), viewBytes(x.postings), viewBytes(x.blocks), viewBytes(x.slots), x.names}
}

func (x *Index) countArrayBytes() (byteCount int) {
	for _, array := range x.listArrays() {
		byteCount += len(array)
	}
	return byteCount
}

// MoveArrays replaces the postings and the dictionary of a result of BuildIndex by the copy that store returns of the
// emitted bytes, and returns that copy. Each use of the copy is followed by a call of verifyBytes, which must report
// damage to the owner of the index.
func (x *Index) MoveArrays(
	store func(sizeBytes int, generate func(emit func([]byte))) []byte, verifyBytes func(data []byte),
) []byte {
	stored := store(x.countArrayBytes(), func(emit func([]byte)) {
		for _, array := range x.listArrays() {
			emit(array)
		}
	})
	rest := rebindArray(&x.terms, stored)
	rest = rebindArray(&x.postings, rest)
	rest = rebindArray(&x.blocks, rest)
	x.names, x.verifyBytes = rebindArray(&x.slots, rest), verifyBytes
	return stored
}

// CountBuiltBytes returns the heap memory of a result of BuildIndex. The index may be nil.
func (x *Index) CountBuiltBytes() int {
	switch {
	case x == nil:
		return 0
	case x.verifyBytes != nil:
		return 8 * len(x.lengthSums)
	}
	return x.countArrayBytes() + 8*len(x.lengthSums)
}

func verifyArray[Element any](x *Index, array []Element) {
	if x.verifyBytes != nil {
		x.verifyBytes(viewBytes(array))
	}
}

// VerifyPostings follows a read of a result of FindPostings.
func (x *Index) VerifyPostings(postings []Posting, checkpoint *preempt.Checkpoint) {
	if x.verifyBytes == nil {
		return
	}
	for part := range slices.Chunk(viewBytes(postings), verifiedStepBytes) {
		if x.verifyBytes(part); checkpoint.ShouldStop(verifiedStepTime * time.Duration(len(part)) / verifiedStepBytes) {
			return
		}
	}
}
