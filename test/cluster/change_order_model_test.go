package cluster

import "slices"

// This model says what a call that overlaps a change of the catalog may do to one key. change_order_test.go runs it.

// The calls that are delayed.
const (
	callInsert            = "insert"
	callUpsertInPartition = "upsert in a partition"
	callPartialUpsert     = "partial upsert"
	callPartialMove       = "partial upsert into a partition"
	callDeleteByKeys      = "delete by keys"
	callDeleteInPartition = "delete by keys in a partition"
	callDeleteByFilter    = "delete by filter"
	callSnapshot          = "snapshot"
	callExport            = "export"
)

// The changes of the catalog.
const (
	changeDropSource      = "drop of the rows' partition"
	changeDropTarget      = "drop of the call's partition"
	changeCreatePartition = "new partition"
	changeMaskingField    = "field that masks a key"
	changeOtherField      = "other field"
	changeTTL             = "TTL"
	changeAlias           = "alias move"
	changeRelease         = "release and load"
)

const (
	defaultPartition = "_default"
	targetPartition  = "summer"
	// delayedVersion is the version that the delayed call writes. The other writes have lower ones.
	delayedVersion = 9
)

// modelRow is what a read returns for one key. Each value is the version of the write that has set it, or 0.
type modelRow struct {
	Version, Note, Tier int
}

// modelState is one key and the catalog. An absent row is zero.
type modelState struct {
	row                                         modelRow
	partition, sourcePartition                  string
	isTargetDropped, hasTierField, isAliasMoved bool
}

// modelStep is a completed call of another client. It returns false for a read that state does not explain.
type modelStep func(state *modelState) bool

func (s *modelState) putRow(version int, partition string) {
	s.row, s.partition = modelRow{version, version, version}, partition
}

func (s *modelState) removeRowIf(condition bool) {
	if condition {
		s.row, s.partition = modelRow{}, ""
	}
}

func (s *modelState) applyChange(change string) {
	switch change {
	case changeDropSource:
		s.removeRowIf(s.partition == s.sourcePartition)
	case changeDropTarget:
		s.removeRowIf(s.partition == targetPartition)
		s.isTargetDropped = true
	case changeMaskingField:
		s.row.Tier, s.hasTierField = 0, true
	case changeAlias:
		s.isAliasMoved = true
	}
}

// applyWrite returns false if the delayed call cannot take effect in this state.
func (s *modelState) applyWrite(call string) bool {
	needsTarget := call == callUpsertInPartition || call == callPartialMove
	needsRow := call == callPartialUpsert || call == callPartialMove
	switch {
	case s.isAliasMoved:
		return true
	case needsTarget && s.isTargetDropped || needsRow && s.partition == "":
		return false
	}
	switch call {
	case callInsert:
		s.putRow(delayedVersion, defaultPartition)
	case callUpsertInPartition:
		s.putRow(delayedVersion, targetPartition)
	case callPartialMove:
		s.row.Version, s.row.Tier, s.partition = delayedVersion, delayedVersion, targetPartition
	case callPartialUpsert:
		s.row.Version, s.row.Tier = delayedVersion, delayedVersion
	case callDeleteByKeys:
		s.removeRowIf(true)
	case callDeleteInPartition:
		s.removeRowIf(s.partition == s.sourcePartition)
	case callDeleteByFilter:
		s.removeRowIf(s.row.Tier == 1)
	}
	return true
}

func explainsSteps(state modelState, steps []modelStep) bool {
	return !slices.ContainsFunc(steps, func(step modelStep) bool { return !step(&state) })
}

// hasPositionFor reports whether delayed can be placed before one of steps so that every read is explained.
func hasPositionFor(state modelState, steps []modelStep, delayed modelStep) bool {
	for index := range steps {
		if explainsSteps(state, slices.Insert(slices.Clone(steps), index, delayed)) {
			return true
		}
	}
	return false
}
