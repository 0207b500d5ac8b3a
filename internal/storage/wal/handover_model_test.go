package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
)

// The model has one log and three terms, any of which can pause or fail at any step. A lease can expire at any
// time, and must have expired at the end of a wait that began after its last renewal. It has no trimming.

const (
	modelTermCount  = 3
	modelChunkCount = 6
)

type modelStage uint8

const (
	stageUnassigned modelStage = iota
	// stageFencing follows the predecessor's answer, or the timeout of the call.
	stageFencing
	stageValidating
	stageEstablished
	stageWaiting
	stageActive
	// stageWriting is stageActive with a chunk that is stored and not acknowledged.
	stageWriting
	stageOffering
	stageReleasing
	stageEnded
)

type modelTerm struct {
	stage modelStage
	// end is the sequence of the next chunk, from 0.
	end      uint8
	hasLease bool
	// hasKey is set while the ownership key is unchanged since before a successful probe.
	hasKey bool
	// offeringTerm is 1 plus the index of the term that has offered a handover at offeredEnd, or 0.
	offeringTerm, offeredEnd uint8
	// outlastedTerms has a bit for each term whose lease ends before this term's wait.
	outlastedTerms uint8
}

func (m modelTerm) canStateEnd() bool {
	return m.stage >= stageEstablished && m.stage <= stageOffering && m.hasLease
}

type modelState struct {
	terms                   [modelTermCount]modelTerm
	chunks                  [modelChunkCount]chunk.Type
	logEnd, acknowledgedEnd uint8
}

// handoverModel has a field for each rule that a run can omit.
type handoverModel struct {
	// isPlanned excludes faults, timeouts and concurrent successors.
	isPlanned bool

	ignoresFenceSequence, skipsConfirmation                bool
	offersBeforeOwnWait, statesDuringRelease, stopsAtFence bool
}

func (s *modelState) appendChunk(chunkType chunk.Type) {
	s.chunks[s.logEnd] = chunkType
	s.logEnd++
}

func (s *modelState) renewLease(index int) {
	s.terms[index].hasLease = true
	for other := range s.terms {
		s.terms[other].outlastedTerms &^= 1 << index
	}
}

// stepFunc adds a successor state if isEnabled.
type stepFunc func(isEnabled bool, apply func(next *modelState, term *modelTerm))

// addAcquisitionSteps adds the steps with which a term becomes active.
func (m handoverModel) addAcquisitionSteps(state modelState, index int, addStep stepFunc) {
	term := state.terms[index]
	for other, offering := range state.terms {
		isOffered := offering.stage == stageOffering && (!m.isPlanned || other == index-1)
		addStep(term.stage == stageUnassigned && isOffered, func(_ *modelState, term *modelTerm) {
			term.stage, term.offeringTerm, term.offeredEnd = stageFencing, uint8(other+1), offering.end
		})
	}
	addStep(term.stage == stageUnassigned && !m.isPlanned, func(_ *modelState, term *modelTerm) {
		term.stage = stageFencing
	})
	addStep(term.stage == stageFencing && state.logEnd < modelChunkCount, func(next *modelState, term *modelTerm) {
		next.appendChunk(chunk.Fence)
		next.renewLease(index)
		term.stage, term.end = stageValidating, next.logEnd
	})
	addStep(term.stage == stageValidating, func(_ *modelState, term *modelTerm) { term.stage = stageEstablished })

	isEstablished := term.stage == stageEstablished
	addStep(isEstablished && state.chunks[term.end-2] == chunk.Release, func(_ *modelState, term *modelTerm) {
		term.stage = stageActive
	})
	addStep(isEstablished && term.offeringTerm != 0, func(next *modelState, term *modelTerm) {
		if !m.skipsConfirmation {
			next.terms[term.offeringTerm-1].stage = stageEnded
		}
		term.offeringTerm = 0
		if term.end == term.offeredEnd+1 || m.ignoresFenceSequence {
			term.stage = stageActive
		}
	})
	// The request for the confirmation can also arrive after the successor has given up.
	addStep(term.stage > stageEstablished && term.offeringTerm != 0, func(next *modelState, term *modelTerm) {
		next.terms[term.offeringTerm-1].stage = stageEnded
		term.offeringTerm = 0
	})
	addStep(isEstablished && !m.isPlanned, func(next *modelState, term *modelTerm) {
		for other := range next.terms {
			next.terms[other].hasKey = false
		}
		term.stage, term.outlastedTerms = stageWaiting, (1<<modelTermCount-1)&^(1<<index)
	})
	addStep(term.stage == stageWaiting, func(next *modelState, term *modelTerm) {
		for other := range next.terms {
			next.terms[other].hasLease = next.terms[other].hasLease && term.outlastedTerms&(1<<other) == 0
		}
		term.stage, term.outlastedTerms = stageActive, 0
	})
}

// addOwnershipSteps adds the steps of a term that has a fence.
func (m handoverModel) addOwnershipSteps(state modelState, index int, addStep stepFunc) {
	term := state.terms[index]
	isLast := term.end == state.logEnd || term.stage == stageWriting && term.end+1 == state.logEnd
	canWrite := isLast && state.logEnd < modelChunkCount
	isRunning := term.stage >= stageEstablished && term.stage <= stageOffering
	addStep(isRunning && isLast, func(_ *modelState, term *modelTerm) { term.hasKey = true })
	addStep(isRunning && (isLast || term.hasKey), func(next *modelState, _ *modelTerm) { next.renewLease(index) })
	addStep(term.hasLease && !m.isPlanned, func(_ *modelState, term *modelTerm) { term.hasLease = false })
	addStep(isRunning && (!m.isPlanned || !isLast && m.stopsAtFence), func(_ *modelState, term *modelTerm) {
		term.stage = stageEnded
	})

	addStep(term.stage == stageActive && canWrite, func(next *modelState, term *modelTerm) {
		next.appendChunk(chunk.Data)
		next.renewLease(index)
		term.stage = stageWriting
	})
	addStep(term.stage == stageWriting, func(next *modelState, term *modelTerm) {
		term.stage, term.end = stageActive, term.end+1
		next.acknowledgedEnd = max(next.acknowledgedEnd, term.end)
	})
	canOffer := term.stage == stageActive || term.stage == stageEstablished && m.offersBeforeOwnWait
	addStep(canOffer, func(_ *modelState, term *modelTerm) { term.stage = stageOffering })
	addStep(term.stage == stageOffering && !m.isPlanned, func(_ *modelState, term *modelTerm) {
		term.stage = stageReleasing
	})
	isReleasing := term.stage == stageReleasing || term.stage == stageOffering && m.statesDuringRelease
	addStep(isReleasing && canWrite, func(next *modelState, _ *modelTerm) { next.appendChunk(chunk.Release) })
}

// findViolation searches every reachable state, and returns the first violated invariant or "".
func (m handoverModel) findViolation() (violation string, stateCount int) {
	initial := modelState{logEnd: 1}
	initial.chunks[0], initial.terms[0] = chunk.Fence, modelTerm{stage: stageActive, end: 1, hasLease: true}
	visited := map[modelState]bool{initial: true}
	for queue := []modelState{initial}; len(queue) > 0; queue = queue[1:] {
		state, isEndStated := queue[0], false
		for index, term := range state.terms {
			isEndStated = isEndStated || term.canStateEnd()
			if term.canStateEnd() && term.end < state.acknowledgedEnd {
				return "stale read index", len(visited)
			}
			addStep := func(isEnabled bool, apply func(*modelState, *modelTerm)) {
				if !isEnabled {
					return
				}
				next := state
				apply(&next, &next.terms[index])
				if !visited[next] {
					visited[next] = true
					queue = append(queue, next)
				}
			}
			m.addAcquisitionSteps(state, index, addStep)
			m.addOwnershipSteps(state, index, addStep)
		}
		if m.isPlanned && !isEndStated {
			return "no read index", len(visited)
		}
	}
	return "", len(visited)
}

func TestHandoverModelNeedsEachRuleAndHasNoViolation(t *testing.T) {
	for name, test := range map[string]struct {
		model    handoverModel
		expected string
	}{
		"faults":                        {handoverModel{}, ""},
		"planned":                       {handoverModel{isPlanned: true}, ""},
		"fence after another fence":     {handoverModel{ignoresFenceSequence: true}, "stale read index"},
		"no confirmation":               {handoverModel{skipsConfirmation: true}, "stale read index"},
		"offer before the own wait":     {handoverModel{offersBeforeOwnWait: true}, "stale read index"},
		"read index during the release": {handoverModel{statesDuringRelease: true}, "stale read index"},
		"stop at the successor's fence": {handoverModel{isPlanned: true, stopsAtFence: true}, "no read index"},
	} {
		t.Run(name, func(t *testing.T) {
			violation, stateCount := test.model.findViolation()
			t.Logf("%d states", stateCount)
			require.Equal(t, test.expected, violation)
		})
	}
}
