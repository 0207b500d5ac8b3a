package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/segue-db/segue/internal/model/column"
)

// Two rows can have one hashed key. A stored row with other values may also be the same row after an update, which
// nothing distinguishes. So the import neither replaces it nor picks another key: it omits its own row, and reports it.

const (
	// lookupKeyCount bounds the keys of one query.
	lookupKeyCount          = 4096
	maxListedCollisionCount = 20
)

type keyCollision struct {
	path           string
	rowNumber, key int64
}

// collisionReport has the rows that an import has omitted.
type collisionReport struct {
	mutex    sync.Mutex
	rowCount int
	listed   []keyCollision
}

func (r *collisionReport) addCollision(collision keyCollision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rowCount++
	r.listed = append(r.listed, collision)
	slices.SortFunc(r.listed, func(left, right keyCollision) int {
		return cmp.Or(cmp.Compare(left.path, right.path), cmp.Compare(left.rowNumber, right.rowNumber))
	})
	r.listed = r.listed[:min(len(r.listed), maxListedCollisionCount)]
}

// getError follows the last addCollision.
func (r *collisionReport) getError() error {
	if r.rowCount == 0 {
		return nil
	}
	var lines strings.Builder
	for _, collision := range r.listed {
		fmt.Fprintf(&lines, "\n%s: row %d: key %d", collision.path, collision.rowNumber, collision.key)
	}
	return fmt.Errorf("imported all rows except %d, whose hashed keys hold other values. If an application has "+
		"updated those rows, none is missing; to restore them, delete them and repeat the import. "+
		"Otherwise two rows have one key: import the omitted row from a file with another name. The first %d:%s",
		r.rowCount, len(r.listed), lines.String())
}

func hasEqualValues(left column.Batch, leftRow int, right column.Batch, rightRow int) bool {
	return slices.EqualFunc(left[1:], right[1:], func(left, right column.Column) bool {
		return bytes.Equal(left.Bytes(leftRow), right.Bytes(rightRow)) && left.IsNull(leftRow) == right.IsNull(rightRow)
	})
}

// findWritableRows returns the first row of each key that is unused or holds that row's values.
func (i *importer) findWritableRows(ctx context.Context, rows column.Batch) (map[int64]uint32, error) {
	keys := rows.Keys()
	rowsByKey := make(map[int64]uint32, keys.Len())
	var distinctRows []uint32
	for row := range keys.Len() {
		if _, isUsed := rowsByKey[parseKey(keys, row)]; !isUsed {
			rowsByKey[parseKey(keys, row)] = uint32(row)
			distinctRows = append(distinctRows, uint32(row))
		}
	}
	for page := range slices.Chunk(distinctRows, lookupKeyCount) {
		err := i.visitStoredRows(ctx, keyRange{listed: getKeyList(keys, page)}, func(stored column.Batch, index int) {
			if key := parseKey(stored.Keys(), index); !hasEqualValues(stored, index, rows, int(rowsByKey[key])) {
				delete(rowsByKey, key)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return rowsByKey, nil
}

// omitCollidingRows returns the rows whose hashed keys are unused or hold equal values, and reports the others.
func (i *importer) omitCollidingRows(ctx context.Context, decoded decodedChunk) (decodedChunk, error) {
	keys := decoded.rows.Keys()
	rowsByKey, err := i.findWritableRows(ctx, decoded.rows)
	if err != nil {
		return decodedChunk{}, err
	}
	var remaining decodedChunk
	var remainingRows []uint32
	for row, rowNumber := range decoded.rowNumbers {
		if keptRow, isKept := rowsByKey[parseKey(keys, row)]; isKept && int(keptRow) == row {
			remainingRows = append(remainingRows, keptRow)
			remaining.rowNumbers = append(remaining.rowNumbers, rowNumber)
		} else {
			i.collisions.addCollision(keyCollision{decoded.hashedPath, rowNumber, parseKey(keys, row)})
		}
	}
	remaining.rows = decoded.rows.Select(remainingRows)
	return remaining, nil
}
