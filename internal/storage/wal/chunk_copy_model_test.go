package wal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model follows rows, and not positions. An owner writes row n into chunk n. It can pause for ever at any step,
// and each of its PUTs can arrive at any later time. A reader and a successor look for the end in several steps. The
// bucket can lose any chunks and the fence once. The successor then writes each unacknowledged row that it lacks, and
// its claims can be trimmed.

const (
	copyModelRowCount = 3
	copyModelKeyCount = copyModelRowCount + 2
)

type modelObject uint8

const (
	objectAbsent modelObject = iota
	objectRow
	objectFence
)

type searchStage uint8

const (
	searchUnstarted searchStage = iota
	searchProbing
	searchRestoring
	searchFound
	searchClaimed
	searchChecked
	searchFenced
	searchActive
)

type modelSearch struct {
	stage searchStage
	// end is the candidate, and requiredEnd the acknowledged end at the start.
	end, requiredEnd uint8
}

type copyModelState struct {
	chunks                                   [copyModelKeyCount]modelObject
	hasCopy, hasClaim, sendsChunk, sendsCopy [copyModelKeyCount]bool
	// ownerStoredEnd is the part of storedEnd that the owner has written.
	storedEnd, ownerStoredEnd, ownerEnd, acknowledgedEnd uint8
	hasLoss                                              bool
	reader, successor                                    modelSearch
}

// copyModel has a field for each rule that a run can omit.
type copyModel struct {
	skipsRestoration, acknowledgesOutOfOrder, ignoresStoredEnd, skipsOverdueCheck bool
	skipsClaim, skipsClaimCheck, skipsStoredEndAfterClaim                         bool
}

type copyStepFunc func(isEnabled bool, apply func(next *copyModelState))

func (m copyModel) addOwnerSteps(state copyModelState, addStep copyStepFunc) {
	end := state.ownerEnd
	for _, isSmall := range []bool{false, true} {
		addStep(end < copyModelRowCount && !state.sendsChunk[end], func(next *copyModelState) {
			next.sendsChunk[end], next.sendsCopy[end] = true, isSmall
		})
	}
	// A late PUT after the successor has become active is refused by the lease, and is not modelled.
	isRunning := state.successor.stage < searchActive
	for key := range copyModelRowCount {
		addStep(isRunning && state.sendsChunk[key] && state.chunks[key] == objectAbsent, func(next *copyModelState) {
			next.chunks[key] = objectRow
		})
		addStep(state.sendsCopy[key] && !state.hasClaim[key], func(next *copyModelState) { next.hasCopy[key] = true })
	}
	addStep(state.chunks[end] == objectRow, func(next *copyModelState) { next.ownerEnd++ })
	addStep(end > state.ownerStoredEnd, func(next *copyModelState) {
		next.storedEnd, next.ownerStoredEnd = max(state.storedEnd, end), end
	})
	for key := state.acknowledgedEnd; key < end; key++ {
		isCovered := key < state.ownerStoredEnd || !slices.Contains(state.hasCopy[state.ownerStoredEnd:key+1], false)
		isCovered = isCovered || m.acknowledgesOutOfOrder && state.hasCopy[key]
		// A takeover outlasts a lease, so every chunk that waits is overdue after it.
		isReplaced := !isRunning && slices.Contains(state.chunks[:key+1], objectFence) && !m.skipsOverdueCheck
		isClaimed := slices.Contains(state.hasClaim[state.acknowledgedEnd:key+1], true) && !m.skipsClaimCheck
		addStep(isCovered && !isReplaced && !isClaimed, func(next *copyModelState) {
			next.acknowledgedEnd = key + 1
		})
	}
}

func (m copyModel) addSearchSteps(
	state copyModelState, getSearch func(*copyModelState) *modelSearch, addStep copyStepFunc,
) {
	search := *getSearch(&state)
	addStep(search.stage == searchUnstarted, func(next *copyModelState) {
		*getSearch(next) = modelSearch{searchProbing, state.storedEnd, state.acknowledgedEnd}
		if m.ignoresStoredEnd {
			getSearch(next).end = min(state.storedEnd, state.ownerEnd)
		}
	})
	addStep(search.stage == searchProbing, func(next *copyModelState) {
		if state.chunks[search.end] == objectAbsent {
			getSearch(next).stage = searchRestoring
		} else {
			getSearch(next).end++
		}
	})
	addStep(search.stage == searchRestoring, func(next *copyModelState) {
		if !state.hasCopy[search.end] || m.skipsRestoration {
			getSearch(next).stage = searchFound
			return
		}
		if state.chunks[search.end] == objectAbsent {
			next.chunks[search.end] = objectRow
		}
		getSearch(next).end++
	})
}

func (m copyModel) addSteps(state copyModelState, addStep copyStepFunc) {
	m.addOwnerSteps(state, addStep)
	m.addSearchSteps(state, func(state *copyModelState) *modelSearch { return &state.reader }, addStep)
	m.addSearchSteps(state, func(state *copyModelState) *modelSearch { return &state.successor }, addStep)
	successor := state.successor
	addStep(successor.stage == searchFound, func(next *copyModelState) {
		switch {
		case m.skipsClaim:
			next.successor.stage = searchChecked
		case state.hasCopy[successor.end] && !m.skipsRestoration:
			next.successor.stage = searchRestoring
		default:
			next.hasClaim[successor.end], next.successor.stage = true, searchClaimed
		}
	})
	addStep(successor.stage == searchClaimed, func(next *copyModelState) {
		next.successor.stage = searchChecked
		if state.storedEnd > successor.end && !m.skipsStoredEndAfterClaim {
			next.successor.stage, next.successor.end = searchProbing, state.storedEnd
		}
	})
	addStep(successor.stage == searchActive, func(next *copyModelState) { clear(next.hasClaim[:]) })
	addStep(successor.stage == searchChecked, func(next *copyModelState) {
		if state.chunks[successor.end] != objectAbsent {
			next.successor.stage = searchProbing
			return
		}
		next.chunks[successor.end], next.successor.stage = objectFence, searchFenced
	})
	addStep(successor.stage == searchFenced, func(next *copyModelState) {
		next.storedEnd, next.successor.stage = max(state.storedEnd, successor.end+1), searchActive
	})
	// A successor reads its fence again before it becomes active.
	// A loss during a reader's search is as one after it.
	canLose := !state.hasLoss && successor.stage != searchFenced && state.reader.stage == searchUnstarted
	for lostKeys := 1; lostKeys < 1<<(copyModelRowCount+1); lostKeys++ {
		addStep(canLose, func(next *copyModelState) {
			next.hasLoss = true
			for key := range next.chunks {
				if lostKeys&(1<<key) != 0 {
					next.chunks[key] = objectAbsent
				}
			}
		})
	}
}

// checkRows accepts a row that is missing below an end, because no reader passes such a gap.
func (s copyModelState) checkRows() string {
	switch fence := s.successor.end; {
	case s.reader.stage == searchFound && s.reader.end < s.reader.requiredEnd:
		return "a read omits an acknowledged row"
	case s.successor.stage == searchActive && fence < s.acknowledgedEnd:
		return "an acknowledged row is lost without a gap"
	case s.successor.stage == searchActive && s.chunks[fence] == objectRow:
		return "a row that the successor writes again replaces its fence"
	}
	return ""
}

// clearUnusedFields merges the states that differ only in values that no later step or check reads.
func (s *copyModelState) clearUnusedFields() {
	s.successor.requiredEnd = 0
	if s.reader.stage == searchFound && s.reader.end >= s.reader.requiredEnd {
		s.reader = modelSearch{stage: searchFound}
	}
	if s.reader.end >= s.reader.requiredEnd {
		s.reader.requiredEnd = 0
	}
}

func (m copyModel) findViolation() (violation string, stateCount int) {
	visited := map[copyModelState]bool{{}: true}
	for queue := []copyModelState{{}}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		if violation := state.checkRows(); violation != "" {
			return violation, len(visited)
		}
		m.addSteps(state, func(isEnabled bool, apply func(*copyModelState)) {
			if !isEnabled {
				return
			}
			next := state
			apply(&next)
			if next.clearUnusedFields(); !visited[next] {
				visited[next] = true
				queue = append(queue, next)
			}
		})
	}
	return "", len(visited)
}

func TestChunkCopyModelNeedsEachRuleAndLosesNoRow(t *testing.T) {
	if testing.Short() {
		t.Skip("the search has no concurrency")
	}
	for model, expected := range map[copyModel]string{
		{}:                               "",
		{skipsRestoration: true}:         "a read omits an acknowledged row",
		{acknowledgesOutOfOrder: true}:   "a read omits an acknowledged row",
		{skipsOverdueCheck: true}:        "an acknowledged row is lost without a gap",
		{skipsClaim: true}:               "an acknowledged row is lost without a gap",
		{skipsClaimCheck: true}:          "an acknowledged row is lost without a gap",
		{skipsStoredEndAfterClaim: true}: "an acknowledged row is lost without a gap",
		{ignoresStoredEnd: true}:         "a row that the successor writes again replaces its fence",
	} {
		violation, stateCount := model.findViolation()
		t.Logf("%+v: %d states", model, stateCount)
		require.Equal(t, expected, violation, "%+v", model)
	}
}
