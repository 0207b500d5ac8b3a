package column

// Batch is a set of columns with equal row counts. The first column is the primary key.
type Batch []Column

// Len returns the row count.
func (b Batch) Len() int {
	if len(b) == 0 {
		return 0
	}
	return b[0].Len()
}

// Keys returns the primary key column.
func (b Batch) Keys() *Column { return &b[0] }

// Find returns the column of fieldID, or nil.
func (b Batch) Find(fieldID uint32) *Column {
	for index := range b {
		if b[index].FieldID == fieldID {
			return &b[index]
		}
	}
	return nil
}

// Select returns a copy of the given rows, in the given order.
func (b Batch) Select(rows []uint32) Batch {
	selected := make(Batch, len(b))
	for index := range b {
		selected[index] = b[index].Select(rows)
	}
	return selected
}

// CountLargestColumnBytes returns the size of the largest column of variable width in the concatenation of batches.
// The columns of each batch are a prefix of one layout.
func CountLargestColumnBytes(batches []Batch) (largestBytes int) {
	for index, hasColumn := 0, true; hasColumn; index++ {
		columnBytes := 0
		hasColumn = false
		for _, batch := range batches {
			hasColumn = hasColumn || index < len(batch)
			if index < len(batch) && batch[index].Width == 0 {
				columnBytes += len(batch[index].Data)
			}
		}
		largestBytes = max(largestBytes, columnBytes)
	}
	return largestBytes
}
