package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

// ErrDuplicateKey reports two live rows with one key in one member of a Set.
var ErrDuplicateKey = errors.New("two live rows have the same primary key")

// BatchSize is the number of keys whose cache misses a processor can overlap.
const BatchSize = 32

// Member is an immutable key column. Keys identifies it.
type Member struct {
	Keys *column.Column
	// A Set omits the rows for which IsDeleted is true. It is false for at most LiveRowCount rows.
	IsDeleted    func(row uint32) bool
	LiveRowCount int
}

// Location is a row of a member of a Set.
type Location struct {
	Member int
	Row    uint32
}

// Set finds a key in many members with one probe. It numbers their rows consecutively, and stores the numbers in an
// append-only hash table that it shares with its successors. A Set ignores the numbers that are not its members',
// so it is an immutable snapshot. The zero Set is empty.
type Set struct {
	index Index
	// spans is in ascending order of firstNumber.
	spans []span
	// usage belongs to the hash table.
	usage *tableUsage
}

type span struct {
	firstNumber, endNumber uint32
	member                 int
	keys                   *column.Column
}

type tableUsage struct {
	freeEntryCount int
	nextNumber     uint32
}

// newSet leaves room for a quarter more rows, so that each new row causes 5 insertions on average. It uses
// 6.7 bytes per live row.
func newSet(rowCount, liveRowCount int) Set {
	capacity := liveRowCount + liveRowCount/4
	index := Index{slots: paging.Allocate[uint32](capacity + capacity/3 + 1)}
	index.rowMask = uint32(min(1<<bits.Len(uint(rowCount+rowCount/2))-1, math.MaxUint32))
	return Set{index: index, usage: &tableUsage{freeEntryCount: capacity}}
}

// ReplaceMembers returns the set of members. It may run while s is read, but not while another call runs on a set
// that shares its table. Its error is ErrDuplicateKey, the checkpoint's, or that the rows exceed 2^31.
func (s *Set) ReplaceMembers(members []Member, checkpoint *preempt.Checkpoint) (Set, error) {
	next := Set{index: s.index, usage: s.usage}
	var added []int
	var rowCount, liveRowCount, addedRowCount, addedLiveRowCount int
	for index, member := range members {
		rowCount, liveRowCount = rowCount+member.Keys.Len(), liveRowCount+member.LiveRowCount
		if known := s.findSpan(member); known >= 0 {
			retained := s.spans[known]
			retained.member = index
			next.spans = append(next.spans, retained)
			continue
		}
		added = append(added, index)
		addedRowCount, addedLiveRowCount = addedRowCount+member.Keys.Len(), addedLiveRowCount+member.LiveRowCount
	}
	if rowCount > math.MaxInt32 {
		return Set{}, fmt.Errorf("%d rows exceed the limit of %d", rowCount, math.MaxInt32)
	}
	if !s.hasCapacity(addedRowCount, addedLiveRowCount) {
		empty := newSet(rowCount, liveRowCount)
		return empty.ReplaceMembers(members, checkpoint)
	}
	slices.SortFunc(next.spans, func(left, right span) int { return int(left.firstNumber) - int(right.firstNumber) })
	retainedCount := len(next.spans)
	for _, index := range added {
		next.addSpan(index, members[index])
	}
	addedSpans := next.spans[retainedCount:]
	err := checkpoint.RunJobs(len(addedSpans), func(index int, checkpoint *preempt.Checkpoint) error {
		return next.insertMember(&addedSpans[index], members[addedSpans[index].member], checkpoint)
	})
	if err != nil {
		return Set{}, err
	}
	return next, nil
}

// SetRowBytes is the memory of a Set for each live row, rounded up.
const SetRowBytes = 7

// EstimateGrowthBytes returns the memory that ReplaceMembers takes, which is none while the hash table has room.
func (s *Set) EstimateGrowthBytes(members []Member) int {
	var liveRowCount, addedRowCount, addedLiveRowCount int
	for _, member := range members {
		liveRowCount += member.LiveRowCount
		if s.findSpan(member) < 0 {
			addedRowCount, addedLiveRowCount = addedRowCount+member.Keys.Len(), addedLiveRowCount+member.LiveRowCount
		}
	}
	if s.hasCapacity(addedRowCount, addedLiveRowCount) {
		return 0
	}
	return liveRowCount * SetRowBytes
}

// findSpan returns the index of member in spans, or -1.
// GetMemory returns the hash table, which the Set shares with its successors.
func (s *Set) GetMemory() []byte { return column.Cast[byte](s.index.slots) }

func (s *Set) findSpan(member Member) int {
	return slices.IndexFunc(s.spans, func(other span) bool { return other.keys == member.Keys })
}

func (s *Set) hasCapacity(rowCount, liveRowCount int) bool {
	return s.usage != nil && liveRowCount <= s.usage.freeEntryCount &&
		int(s.usage.nextNumber)+rowCount <= int(s.index.rowMask)
}

// addSpan numbers the rows of member. The numbers stay used after an error, because the table keeps their entries.
func (s *Set) addSpan(index int, member Member) {
	if rowCount := uint32(member.Keys.Len()); rowCount > 0 {
		s.spans = append(s.spans, span{s.usage.nextNumber, s.usage.nextNumber + rowCount, index, member.Keys})
		s.usage.nextNumber += rowCount
		s.usage.freeEntryCount -= member.LiveRowCount
	}
}

// insertMember may run concurrently for different spans.
func (s *Set) insertMember(added *span, member Member, checkpoint *preempt.Checkpoint) error {
	rowCount := added.endNumber - added.firstNumber
	var hashes [BatchSize]Hash
	for first := uint32(0); first < rowCount; first += BatchSize {
		if checkpoint.ShouldStop(BatchSize * 20 * time.Nanosecond) {
			return checkpoint.Err()
		}
		batch := hashes[:min(BatchSize, rowCount-first)]
		for offset := range batch {
			batch[offset] = HashKey(member.Keys.Bytes(int(first) + offset))
			s.Prefetch(batch[offset])
		}
		for offset, hash := range batch {
			row := first + uint32(offset)
			if !member.IsDeleted(row) && !s.insertRow(added, row, hash) {
				return fmt.Errorf("%w: row %d", ErrDuplicateKey, row)
			}
		}
	}
	return nil
}

// insertRow returns false if the span already has the key.
func (s *Set) insertRow(added *span, row uint32, hash Hash) bool {
	x := &s.index
	for slot, tag := x.locateSlot(hash); ; slot = x.getNextSlot(slot) {
		entry := atomic.LoadUint32(&x.slots[slot])
		// The row that takes the slot first is of another span.
		if entry == 0 && atomic.CompareAndSwapUint32(&x.slots[slot], 0, tag|(added.firstNumber+row+1)) {
			return true
		}
		number := entry&x.rowMask - 1
		isCandidate := entry&^x.rowMask == tag && added.firstNumber <= number && number < added.endNumber
		if isCandidate && bytes.Equal(added.keys.Bytes(int(number-added.firstNumber)), added.keys.Bytes(int(row))) {
			return false
		}
	}
}

// Prefetch starts loading what AppendCandidates reads.
func (s *Set) Prefetch(hash Hash) { s.index.Prefetch(hash) }

// AppendCandidates appends every indexed row whose key has hash, and rarely another. It reads no key.
func (s *Set) AppendCandidates(locations []Location, hash Hash) []Location {
	x := &s.index
	if len(x.slots) == 0 {
		return locations
	}
	for slot, tag := x.locateSlot(hash); ; slot = x.getNextSlot(slot) {
		entry := atomic.LoadUint32(&x.slots[slot])
		if entry == 0 {
			return locations
		}
		if entry&^x.rowMask != tag {
			continue
		}
		number := entry&x.rowMask - 1
		index, _ := slices.BinarySearchFunc(s.spans, number, func(known span, number uint32) int {
			return int(known.endNumber) - 1 - int(number)
		})
		if index < len(s.spans) && s.spans[index].firstNumber <= number {
			locations = append(locations, Location{s.spans[index].member, number - s.spans[index].firstNumber})
		}
	}
}

// NewPartialSet returns a Set that has only the live rows whose key is in keys. It reads every key of members, which
// must have at most 2^31 rows. The result is incomplete if checkpoint stops.
func NewPartialSet(members []Member, keys *column.Column, checkpoint *preempt.Checkpoint) Set {
	if keys.Len() == 0 {
		return Set{}
	}
	selected := New(4 * keys.Len())
	for row := range keys.Len() {
		selected.Insert(keys, row, HashKey(keys.Bytes(row)))
	}
	matchingRows := make([][]uint32, len(members))
	var rowCount, matchCount int
	for index, member := range members {
		for row := range member.Keys.Len() {
			if row%BatchSize == 0 && checkpoint.ShouldStop(BatchSize*20*time.Nanosecond) {
				return Set{}
			}
			key := member.Keys.Bytes(row)
			if selected.Find(keys, key, HashKey(key)) >= 0 && !member.IsDeleted(uint32(row)) {
				matchingRows[index] = append(matchingRows[index], uint32(row))
			}
		}
		rowCount, matchCount = rowCount+member.Keys.Len(), matchCount+len(matchingRows[index])
	}
	set := newSet(rowCount, matchCount)
	for index, rows := range matchingRows {
		if len(rows) == 0 {
			continue
		}
		set.addSpan(index, members[index])
		for _, row := range rows {
			set.insertRow(&set.spans[len(set.spans)-1], row, HashKey(members[index].Keys.Bytes(int(row))))
		}
	}
	return set
}
