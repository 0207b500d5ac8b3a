package nodeindex

import (
	"context"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// A merged index gets no further ordered copy once its copies have this size for each row.
const maxOrderedRowBytes = 128

// GetOrderedCodes returns the codes of a merged index in the order of a sketch of its Table, or nil.
func GetOrderedCodes(sketch *filter.Sketch) *ivf.OrderedCodes {
	codes, _ := sketch.GetAttachment().(*ivf.OrderedCodes)
	return codes
}

// orderCodes builds the missing ordered copies of the targets on which searches have filtered. A copy is dropped with
// its scalar index.
func (m *Merged) orderCodes(ctx context.Context, needed *needs) error {
	index, checkpoint, totalBytes := m.Source.Index, preempt.NewCheckpoint(ctx), 0
	if needed.defersCodeCopies || !index.CanOrderCodes() {
		return nil
	}
	type sortedField struct {
		*filter.Sketch
		rows []uint32
	}
	var missing []sortedField
	for _, target := range needed.listSearchedTargets() {
		if sketch, rows := m.Table.FindSketch(target); sketch != nil && GetOrderedCodes(sketch) == nil {
			missing = append(missing, sortedField{sketch, rows})
		} else if sketch != nil {
			_, bucketCount := sketch.GetBuckets()
			totalBytes += index.GetOrderedBytes(bucketCount)
		}
	}
	for _, sketch := range missing {
		if totalBytes >= maxOrderedRowBytes*index.RowCount() {
			break
		}
		buckets, bucketCount := sketch.GetBuckets()
		totalBytes += index.GetOrderedBytes(bucketCount)
		err := memory.RunAllocation(ctx, memory.Optional, index.GetOrderedBytes(bucketCount), func() error {
			sketch.SetAttachment(index.OrderCodes(buckets, bucketCount, sketch.rows, &checkpoint))
			return checkpoint.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
