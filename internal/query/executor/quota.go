package executor

import (
	"bytes"

	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// groupQuota limits the hits of a search for each value of one column, if size is positive.
type groupQuota struct{ columnIndex, size int }

// makeQuota returns nil unless the search can apply e.quota. The sources have, and verify, only the filtered columns.
func (e *executor) makeQuota() *ivf.Quota {
	// The last bit of a ColumnSet names no single column.
	columns := e.program.GetColumns() << 1 >> 1
	if e.quota.size == 0 || columns&filter.GetColumnSet(e.quota.columnIndex) == 0 {
		return nil
	}
	return &ivf.Quota{Size: e.quota.size, Partitions: &valuePartitioner{
		sources: e.sources, columnIndex: e.quota.columnIndex, partitions: map[string]int{},
	}}
}

// valuePartitioner implements ivf.Partitioner. The nulls are partition 0.
type valuePartitioner struct {
	sources     []source
	columnIndex int
	partitions  map[string]int
	// The rows of one list often have one value. lastPartition is that of lastValue, or 0.
	lastValue     []byte
	lastPartition int
}

// FindPartition implements ivf.Partitioner.
func (p *valuePartitioner) FindPartition(source, row uint32) int {
	value, isNull := p.sources[source].selection.ReadValue(p.columnIndex, row)
	if isNull {
		return 0
	}
	if p.lastPartition == 0 || !bytes.Equal(value, p.lastValue) {
		if p.lastValue, p.lastPartition = value, p.partitions[string(value)]; p.lastPartition == 0 {
			p.lastPartition = len(p.partitions) + 1
			p.partitions[string(value)] = p.lastPartition
		}
	}
	return p.lastPartition
}

// PrefetchPartition implements ivf.Partitioner.
func (p *valuePartitioner) PrefetchPartition(source, row uint32) {
	p.sources[source].selection.PrefetchValue(p.columnIndex, row)
}
