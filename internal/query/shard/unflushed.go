package shard

// unflushedKeyBytes is about the memory of a key's entries in the history and in the key index.
const unflushedKeyBytes = 32

// CountUnflushedBytes returns the size of the rows and deletes that no loaded manifest has, with their vector indexes.
func (r *Replica) CountUnflushedBytes() int64 {
	view := r.view.Load()
	if view == nil {
		return 0
	}
	part := view.GetUnflushedPart()
	byteCount := len(view.history.steps)*unflushedKeyBytes + len(view.history.deletedKeys.Data)
	for index := range part.Table.Columns {
		// A vector column has a width, but its values are elsewhere.
		values := &part.Table.Columns[index]
		byteCount += max(len(values.Data), values.Width*part.GetKeys().Len())
		// A list has room for many rows, so the lists of short vectors can take several times the memory of their rows.
		if buffer := part.Vectors[index].Buffer; buffer != nil {
			byteCount += buffer.CountListBytes()
		}
	}
	return int64(byteCount)
}
