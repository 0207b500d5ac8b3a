package history

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// newOperation takes times in seconds. All operations concern the slots [0, 10).
func newOperation(kind Kind, call, end int, outcome Outcome, rows ...Row) *Operation {
	return &Operation{
		Kind: kind, Collection: "c", Call: time.Duration(call) * time.Second, Return: time.Duration(end) * time.Second,
		Outcome: outcome, Rows: rows, Strong: true, EndSlot: 10,
	}
}

func newPut(call, end int, outcome Outcome, version int64) *Operation {
	return newOperation(KindPut, call, end, outcome, Row{Version: version})
}

func newDelete(call, end int, outcome Outcome) *Operation {
	return newOperation(KindDelete, call, end, outcome, Row{})
}

func newScan(call, end int, versions ...int64) *Operation {
	scan := newOperation(KindScan, call, end, Succeeded)
	for _, version := range versions {
		scan.Rows = append(scan.Rows, Row{Version: version})
	}
	return scan
}

func editOperation(operation *Operation, edit func(*Operation)) *Operation {
	edit(operation)
	return operation
}

func newCount(call, end int, count int64) *Operation {
	return editOperation(newOperation(KindCount, call, end, Succeeded), func(o *Operation) { o.Count = count })
}

func makeBounded(read *Operation) *Operation {
	return editOperation(read, func(o *Operation) { o.Strong = false })
}

func makeSearch(limit int64, read *Operation) *Operation {
	return editOperation(read, func(o *Operation) { o.Kind, o.Limit = KindSearch, limit })
}

func makeSnapshot(read *Operation) *Operation {
	return editOperation(read, func(o *Operation) { o.Snapshot = "s" })
}

func makeOrdered(write *Operation) *Operation {
	return editOperation(write, func(o *Operation) { o.Ordered = true })
}

func TestOrderedWritesTakeEffectInTheOrderOfTheirCalls(t *testing.T) {
	for name, test := range map[string]struct {
		earlier, later *Operation
		// These are scans after both writes.
		allowed, forbidden *Operation
	}{
		"abandoned put after a delete": {newPut(2, 3, Unknown, 1), newDelete(4, 5, Succeeded), newScan(9, 9), newScan(9, 9, 1)},
		"abandoned put after a put":    {newPut(2, 3, Unknown, 1), newPut(4, 5, Succeeded, 2), newScan(9, 9, 2), newScan(9, 9, 1)},
		"abandoned delete after a put": {newDelete(2, 3, Unknown), newPut(4, 5, Succeeded, 2), newScan(9, 9, 2), newScan(9, 9)},
		"delete concurrent with a put": {newDelete(2, 6, Succeeded), newPut(4, 5, Succeeded, 2), newScan(9, 9, 2), newScan(9, 9)},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, listSafetyRules([]*Operation{test.earlier, test.later, test.forbidden}))
			earlier, later := makeOrdered(test.earlier), makeOrdered(test.later)
			require.Empty(t, listSafetyRules([]*Operation{earlier, later, test.allowed}))
			require.Equal(t, []Rule{RuleCallOrder}, listSafetyRules([]*Operation{earlier, later, test.forbidden}))
			require.Empty(t, listSafetyRules([]*Operation{earlier, later, makeBounded(test.forbidden)}))
		})
	}
}

func listSafetyRules(operations []*Operation) []Rule {
	counts := Check(operations).ViolationCounts
	delete(counts, RuleLiveness)
	return slices.Sorted(maps.Keys(counts))
}

func TestCheckAcceptsAllowedHistories(t *testing.T) {
	first := newPut(0, 1, Succeeded, 1)
	for name, operations := range map[string][]*Operation{
		"concurrent puts in either order":       {newPut(0, 5, Succeeded, 1), newPut(1, 2, Succeeded, 2), newScan(6, 7, 1)},
		"bounded read within the bound":         {first, newPut(10, 11, Succeeded, 2), makeBounded(newScan(15, 16, 1))},
		"bounded reads that go back in time":    {first, newPut(10, 11, Succeeded, 2), makeBounded(newScan(12, 13, 2)), makeBounded(newScan(14, 15, 1))},
		"put in progress that a read misses":    {first, newPut(2, 9, Succeeded, 2), newScan(3, 4, 2), newScan(5, 6, 1), newScan(10, 11, 2)},
		"delete in progress that a read misses": {first, newDelete(2, 9, Succeeded), newScan(3, 4), newScan(5, 6, 1)},
		"unknown put that never applies":        {first, newPut(2, 3, Unknown, 2), newScan(50, 51, 1)},
		"unknown put that applies late":         {newPut(0, 1, Unknown, 1), newPut(2, 3, Succeeded, 2), newScan(4, 5, 2), newScan(50, 51, 1)},
		"unknown delete that applies late":      {newDelete(0, 1, Unknown), newPut(2, 3, Succeeded, 1), newScan(4, 5, 1), newScan(50, 51)},
		"count during a delete":                 {first, newDelete(2, 9, Succeeded), newCount(3, 4, 1), newCount(5, 6, 0)},
		"search that reaches its limit":         {first, newOperation(KindPut, 0, 1, Succeeded, Row{Slot: 1, Version: 2}), makeSearch(1, newScan(2, 3, 1))},
		"snapshot that is concurrent with puts": {first, newPut(2, 5, Succeeded, 2), makeSnapshot(newScan(3, 4, 1)), makeSnapshot(newScan(3, 4, 1))},
	} {
		t.Run(name, func(t *testing.T) { require.Empty(t, listSafetyRules(operations)) })
	}
}

func TestCheckDetectsEachViolation(t *testing.T) {
	first := newPut(0, 1, Succeeded, 1)
	for name, test := range map[string]struct {
		expected   Rule
		operations []*Operation
	}{
		"lost put":                      {RuleMissingRow, []*Operation{first, newScan(2, 3)}},
		"row absent during an upsert":   {RuleMissingRow, []*Operation{first, newPut(2, 9, Succeeded, 2), newScan(3, 4)}},
		"refused delete applied":        {RuleMissingRow, []*Operation{first, newDelete(2, 3, Refused), newScan(4, 5)}},
		"search below its limit":        {RuleMissingRow, []*Operation{first, makeSearch(10, newScan(2, 3))}},
		"snapshot without a row":        {RuleMissingRow, []*Operation{first, makeSnapshot(newScan(2, 3))}},
		"replaced row":                  {RuleStaleRow, []*Operation{first, newPut(2, 3, Succeeded, 2), newScan(4, 5, 1)}},
		"deleted row in a search":       {RuleStaleRow, []*Operation{first, newDelete(2, 3, Succeeded), makeSearch(1, newScan(4, 5, 1))}},
		"bounded read beyond the bound": {RuleStaleRow, []*Operation{first, newPut(10, 11, Succeeded, 2), makeBounded(newScan(17, 18, 1))}},
		"unknown put applied twice":     {RuleStaleRow, []*Operation{newPut(0, 1, Unknown, 1), newScan(2, 3, 1), newPut(4, 5, Succeeded, 2), newScan(6, 7, 1)}},
		"refused put applied":           {RuleRefusedWrite, []*Operation{newPut(0, 1, Refused, 1), newScan(2, 3, 1)}},
		"row from the future":           {RuleUnwrittenRow, []*Operation{newScan(0, 1, 1), newPut(2, 3, Succeeded, 1)}},
		"both copies":                   {RuleDuplicateRow, []*Operation{first, newScan(2, 3, 1, 1)}},
		"count too high":                {RuleWrongCount, []*Operation{first, newPut(2, 9, Succeeded, 2), newCount(3, 4, 2)}},
		"count too low":                 {RuleWrongCount, []*Operation{first, newPut(2, 9, Unknown, 2), newCount(3, 4, 0)}},
		"two orders of concurrent puts": {RuleWriteOrder, []*Operation{first, newPut(0, 1, Succeeded, 2), newScan(2, 3, 1), newScan(4, 5, 2)}},
		"unknown delete applied twice": {RuleWriteOrder, []*Operation{
			first, newDelete(2, 3, Unknown), newScan(4, 5), newPut(6, 7, Succeeded, 2), newScan(8, 9),
		}},
		"put in progress applied twice": {RuleStaleRow, []*Operation{newPut(0, 9, Succeeded, 1), newScan(1, 2, 1), newPut(3, 4, Succeeded, 2), newScan(5, 6, 1)}},
		"acknowledged put missed beside one in progress": {RuleStaleRow, []*Operation{
			first, newPut(2, 9, Succeeded, 2), newPut(3, 4, Succeeded, 3), newScan(5, 6, 1),
		}},
		"unknown delete that disappears beside a put in progress": {RuleStaleRow, []*Operation{
			first, newPut(2, 13, Succeeded, 2), newDelete(4, 5, Unknown), newScan(6, 7), newScan(8, 9, 1),
		}},
		"unknown put that disappears": {RuleStaleRow, []*Operation{first, newPut(2, 3, Unknown, 2), newScan(4, 5, 2), newScan(6, 7, 1)}},
		"restores that differ":        {RuleSnapshot, []*Operation{first, newPut(2, 5, Succeeded, 2), makeSnapshot(newScan(3, 4, 1)), makeSnapshot(newScan(3, 4, 2))}},
		"one key for two rows":        {RuleAutoID, []*Operation{newOperation(KindPut, 0, 1, Succeeded, Row{0, 1, 7}, Row{1, 2, 7})}},
		"two keys for one row": {RuleAutoID, []*Operation{
			newPut(0, 1, Unknown, 1), newOperation(KindScan, 2, 3, Succeeded, Row{0, 1, 7}), newOperation(KindScan, 4, 5, Succeeded, Row{0, 1, 8}),
		}},
		"violation found during the run": {RuleRollback, []*Operation{{Kind: KindViolation, Detail: Violation{RuleRollback, "text"}.String()}}},
	} {
		t.Run(name, func(t *testing.T) { require.Contains(t, listSafetyRules(test.operations), test.expected) })
	}
}

func TestLivenessNeedsMostRequestsAndMostSeconds(t *testing.T) {
	buildHistory := func(getWriteOutcome func(second int) Outcome, writesPerSuccess int) (operations []*Operation) {
		for second := range 20 {
			operations = append(
				operations,
				newScan(second, second),
				makeBounded(newScan(second, second)),
				newDelete(second, second, getWriteOutcome(second)),
			)
			for i := 1; i < writesPerSuccess && getWriteOutcome(second) == Succeeded; i++ {
				operations = append(operations, newDelete(second, second, Succeeded))
			}
		}
		return operations
	}
	succeedBefore := func(end int) func(int) Outcome {
		return func(second int) Outcome { return map[bool]Outcome{true: Succeeded, false: Refused}[second < end] }
	}
	require.Empty(t, Check(buildHistory(succeedBefore(15), 1)).Violations)
	require.Equal(t, map[Rule]int{RuleLiveness: 1}, Check(buildHistory(succeedBefore(10), 1)).ViolationCounts)
	require.Equal(t, map[Rule]int{RuleLiveness: 1}, Check(buildHistory(succeedBefore(3), 100)).ViolationCounts)
	require.Equal(t, map[Rule]int{RuleLiveness: 3}, Check(nil).ViolationCounts)
}

// findEarliestStart steps back from the start of a read while a write is in progress and none finishes.
// A write with an unknown outcome finishes when it has returned, and a read has returned its row.
func findEarliestStart(operations []*Operation, read *Operation) time.Duration {
	readStart := getInterval(read).start
	for start := readStart; ; start -= time.Second {
		hasPendingWrite := false
		for _, w := range operations {
			if !w.IsWrite() || w.Outcome == Refused {
				continue
			}
			hasPendingWrite = hasPendingWrite || w.Call < start && w.Return >= readStart
			if w.Return < start && isAppliedBefore(operations, w, start) &&
				(w.Return == start-time.Second || !isAppliedBefore(operations, w, start-time.Second)) {
				return start
			}
		}
		if !hasPendingWrite {
			return start
		}
	}
}

func isAppliedBefore(operations []*Operation, w *Operation, end time.Duration) bool {
	return w.Outcome == Succeeded || slices.ContainsFunc(operations, func(read *Operation) bool {
		return read.IsRead() && read.Return < end && read.Return >= w.Call && slices.Equal(read.Rows, w.Rows)
	})
}

// returnsDeletedRow reports whether read has a row that an earlier read found absent after its put,
// although no delete that the earlier read can reflect is still in progress.
func returnsDeletedRow(operations []*Operation, read *Operation) bool {
	start := getInterval(read).start
	return len(read.Rows) > 0 && slices.ContainsFunc(operations, func(absent *Operation) bool {
		if !absent.IsRead() || len(absent.Rows) > 0 || absent.Return >= start {
			return false
		}
		absentStart := findEarliestStart(operations, absent)
		return slices.ContainsFunc(operations, func(o *Operation) bool {
			return o.Outcome == Succeeded && o.Return < absentStart && slices.Equal(o.Rows, read.Rows)
		}) && !slices.ContainsFunc(operations, func(o *Operation) bool {
			return o.Kind == KindDelete && o.Outcome != Refused && o.Call <= absent.Return && o.Return >= start
		})
	})
}

// isLinearizable checks a history of slot 0 with a plain register, and without any reduction.
func isLinearizable(operations []*Operation) bool {
	var steps []porcupine.Operation
	for _, operation := range operations {
		next := porcupine.Operation{
			Input:  operation,
			Call:   int64(getInterval(operation).start),
			Return: int64(operation.Return),
		}
		if operation.IsRead() {
			if returnsDeletedRow(operations, operation) {
				return false
			}
			next.Call = int64(findEarliestStart(operations, operation))
		}
		if operation.Outcome == Unknown {
			next.Return = int64(maxTime)
		}
		if operation.Outcome != Refused {
			steps = append(steps, next)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return int64(0) },
		Step: func(state, input, _ any) (bool, any) {
			operation, version := input.(*Operation), int64(0)
			if len(operation.Rows) > 0 {
				version = operation.Rows[0].Version
			}
			return operation.IsWrite() || version == state, version
		},
	}, steps)
}

func TestCheckAgreesWithUnreducedSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	results := map[bool]int{}
	for range 30000 {
		var operations []*Operation
		var lastVersion int64
		for i := range 3 + random.IntN(9) {
			call := 2*i + random.IntN(3)
			end, outcome := call+random.IntN(5), []Outcome{Succeeded, Succeeded, Unknown, Refused}[random.IntN(4)]
			switch random.IntN(6) {
			case 0:
				lastVersion++
				operations = append(operations, newPut(call, end, outcome, lastVersion))
			case 1:
				operations = append(operations, newDelete(call, end, outcome))
			default:
				scan := newScan(call, end)
				if version := lastVersion - random.Int64N(2); version > 0 && random.IntN(3) > 0 {
					scan = newScan(call, end, version)
				}
				scan.Strong = random.IntN(3) > 0
				operations = append(operations, scan)
			}
		}
		expected := isLinearizable(operations)
		require.Equal(t, expected, len(listSafetyRules(operations)) == 0, "%v", operations)
		results[expected]++
	}
	require.Greater(t, min(results[true], results[false]), 5000)
}

func TestHistoryFileRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	operations := []*Operation{newPut(0, 1, Unknown, 1), makeSnapshot(newScan(2, 3, 1)), newCount(4, 5, 1)}
	require.NoError(t, WriteFile(path, operations))
	restored, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, operations, restored)
}
