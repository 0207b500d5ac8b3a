package nodeindex

import (
	"context"
	"math/bits"
	"slices"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
)

// rowBitmap is a set of the rows of one segment.
type rowBitmap []uint64

func newRowBitmap(rowCount int) rowBitmap { return make(rowBitmap, (rowCount+63)/64) }

func (b rowBitmap) addRow(row uint32)      { b[row/64] |= 1 << (row % 64) }
func (b rowBitmap) hasRow(row uint32) bool { return b[row/64]>>(row%64)&1 != 0 }

// indexKey identifies the segments that one merged index can hold.
type indexKey struct {
	columnIndex int
	codebook    *ivf.Codebook
}

type partsByRowSet map[*shard.RowSet]*shard.Part

// partSet is the parts of some views that have live rows, and an index file of one key.
type partSet struct {
	key      indexKey
	parts    []*shard.Part
	byRowSet partsByRowSet
}

func findPartSet(sets []*partSet, key indexKey) *partSet {
	for _, set := range sets {
		if set.key == key {
			return set
		}
	}
	return &partSet{key: key}
}

func listPartSets(views []*shard.View) (sets []*partSet) {
	for _, view := range views {
		for index := range view.Parts {
			part := &view.Parts[index]
			for columnIndex, vectors := range part.Vectors {
				if vectors.Index == nil || part.CountLiveRows() == 0 {
					continue
				}
				set := findPartSet(sets, indexKey{columnIndex, vectors.Index.Codebook()})
				if set.parts == nil {
					sets, set.byRowSet = append(sets, set), partsByRowSet{}
				}
				set.parts, set.byRowSet[part.GetOrigin()] = append(set.parts, part), part
			}
		}
	}
	return sets
}

// selectMerged returns those of list that have the set's key, the largest first.
func (s *partSet) selectMerged(list []*Merged) []*Merged {
	selected := slices.DeleteFunc(slices.Clone(list), func(merged *Merged) bool { return merged.getKey() != s.key })
	slices.SortStableFunc(selected, func(left, right *Merged) int {
		return right.Source.RowCount - left.Source.RowCount
	})
	return selected
}

// estimateLiveRows returns about how many rows of merged are live rows of the set.
func (s *partSet) estimateLiveRows(merged *Merged) (rowCount int) {
	for index, known := range merged.members {
		if part := s.byRowSet[known.rowSet]; part != nil {
			rowCount += merged.EstimateLiveRows(int32(index), part)
		}
	}
	return rowCount
}

// pendingPart is the rowCount live rows of a part that no merged index has.
type pendingPart struct {
	*shard.Part
	// rows is nil if they are all of its live rows.
	rows     rowBitmap
	rowCount int
}

func (p *pendingPart) isExcluded(row uint32) bool {
	if p.rows == nil {
		return p.IsDeleted(row)
	}
	return !p.rows.hasRow(row)
}

// listPendingParts returns the rows that are outside list, which has the set's key.
func (s *partSet) listPendingParts(list []*Merged) (pending []pendingPart) {
	memberships := map[*shard.RowSet][]member{}
	for _, merged := range list {
		for _, known := range merged.members {
			memberships[known.rowSet] = append(memberships[known.rowSet], known)
		}
	}
	for _, part := range s.parts {
		if rest := subtractMembers(part, memberships[part.GetOrigin()]); rest.rowCount > 0 {
			pending = append(pending, rest)
		}
	}
	return pending
}

func subtractMembers(part *shard.Part, members []member) pendingPart {
	if len(members) == 0 {
		return pendingPart{Part: part, rowCount: part.CountLiveRows()}
	}
	if slices.ContainsFunc(members, func(known member) bool { return known.rows == nil }) {
		return pendingPart{}
	}
	rest := pendingPart{Part: part, rows: newRowBitmap(part.RowCount)}
	for wordIndex := range rest.rows {
		word := ^uint64(0)
		for _, known := range members {
			word &^= known.rows[wordIndex]
		}
		for ; word != 0; word &= word - 1 {
			row := uint32(64*wordIndex + bits.TrailingZeros64(word))
			if int(row) < part.RowCount && !part.IsDeleted(row) {
				rest.rows.addRow(row)
				rest.rowCount++
			}
		}
	}
	return rest
}

// coverRows returns list, which has the set's key, and new indexes of the rows that it lacks.
func (s *partSet) coverRows(ctx context.Context, list []*Merged, needed *needs) ([]*Merged, error) {
	for pending := s.listPendingParts(list); len(pending) > 0; {
		merged, err := buildMerged(ctx, s, pending, needed)
		if err != nil {
			return nil, err
		}
		list, pending = append(list, merged), pending[len(merged.members):]
	}
	return s.selectMerged(list), nil
}

// adaptList returns merged indexes in which each live, indexed row of next is exactly once. It reuses those of list,
// which were made for previous. Its work is proportional to the changed rows, and to 4 bytes for each row of an index
// that has lost a segment. If memory is lacking for some rows of a codebook, none of its rows is in the result.
func adaptList(ctx context.Context, list []*Merged, previous, next []*shard.View, needed *needs) ([]*Merged, error) {
	var result []*Merged
	previousSets := listPartSets(previous)
	// A refusal would discard list, however small the allocation.
	defer memory.BeginReplacement(ctx, estimateListBytes(list, needed))()
	err := runGuarded(slices.Concat(previous, next), func() error {
		for _, set := range listPartSets(next) {
			adapted, err := set.adaptMerged(ctx, set.selectMerged(list), findPartSet(previousSets, set.key), needed)
			if ignoreExhaustion(err) != nil {
				return err
			}
			result = append(result, adapted...)
		}
		return nil
	})
	return result, err
}

// adaptMerged returns no index with an error, so that no segment is covered in part.
func (s *partSet) adaptMerged(
	ctx context.Context, list []*Merged, previous *partSet, needed *needs,
) ([]*Merged, error) {
	for index := 0; index < len(list); {
		relocated, err := list[index].relocateRows(ctx, previous.byRowSet, s.byRowSet, s.listPendingParts(list))
		if err != nil {
			return nil, err
		}
		// An index of mostly dead rows would make searches slow until the next update.
		if relocated == nil || 2*s.estimateLiveRows(relocated) < relocated.Source.RowCount {
			list = slices.Delete(list, index, index+1)
			continue
		}
		list[index] = relocated
		index++
	}
	return s.coverRows(ctx, list, needed)
}
