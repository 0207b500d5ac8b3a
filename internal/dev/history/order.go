package history

import "slices"

// checkCallOrder reports each read that shows an ordered write after a later one was acknowledged.
func (c *collectionChecker) checkCallOrder(reads []*Operation) {
	orderedSlots := slices.DeleteFunc(slices.Clone(c.slots), func(slot int64) bool {
		return !c.registers[slot].writes[0].operation.Ordered
	})
	for _, read := range reads {
		slots := selectSlots(orderedSlots, read)
		if len(slots) == 0 || read.Kind == KindCount {
			continue
		}
		versions := make(map[int64]int64, len(read.Rows))
		for _, row := range read.Rows {
			versions[row.Slot] = row.Version
		}
		for _, slot := range slots {
			version, isReturned := versions[slot]
			if isReturned || read.isComplete() {
				c.checkOrderedSlot(read, slot, version)
			}
		}
	}
}

// checkOrderedSlot requires version, which is 0 for an absent row, to be that of the last-called write that was
// acknowledged before the read, or of a write that was called after that one.
func (c *collectionChecker) checkOrderedSlot(read *Operation, slot, version int64) {
	window := getInterval(read)
	for _, w := range slices.Backward(c.registers[slot].writes) {
		if w.row.Version == version && w.operation.Call <= window.end {
			return
		}
		if w.operation.Outcome == Succeeded && w.operation.Return < window.start {
			c.addViolation(
				RuleCallOrder,
				read,
				"slot %d has version %d (0 is absent) after %s",
				slot,
				version,
				w.operation,
			)
			return
		}
	}
}
