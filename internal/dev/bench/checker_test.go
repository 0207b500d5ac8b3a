package bench

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/dev/dataset"
)

const testDimension = 8

func newTestModel() *model {
	m := newModel("test", 2000)
	m.source = dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: testDimension})
	m.fillVector = func(version int64, vector []float32) { m.source.FillRow(uint64(version), vector) }
	return m
}

func getSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func TestReadsMayObserveOnlyPermittedStates(t *testing.T) {
	m, random := newTestModel(), rand.New(rand.NewPCG(1, 1))
	// Each write is sent at 10 s. All but the last are acknowledged at 11 s.
	var batches []writeBatch
	for _, kind := range []writeKind{insertWrite, upsertWrite, deleteWrite, deleteWrite} {
		batches = append(batches, m.planWrite(kind, 1, random, 10*time.Second))
	}
	for _, batch := range batches[:3] {
		m.acknowledgeWrite(batch, 11*time.Second, false)
	}
	inserted, replaced, deleted, unknown := batches[0].keys[0], batches[1].keys[0], batches[2].keys[0], batches[3].keys[0]
	for _, test := range []struct {
		name         string
		key, version int64
		// The read is valid if it starts in this period. A strong read must start by strongUntil.
		from, until, strongUntil float64
	}{
		{"inserted row is present", inserted, batches[0].firstVersion, 10, 100, 100},
		{"inserted row is missing", inserted, absentVersion, 0, 16, 11},
		{"new version", replaced, batches[1].firstVersion, 10, 100, 100},
		{"replaced version", replaced, replaced, 0, 16, 11},
		{"row is missing during its upsert", replaced, absentVersion, -1, -1, -1},
		{"version of another key", replaced, batches[0].firstVersion, -1, -1, -1},
		{"deleted row is missing", deleted, absentVersion, 10, 100, 100},
		{"deleted row is present", deleted, anyVersion, 0, 16, 11},
		{"failed delete was applied", unknown, absentVersion, 10, 100, 100},
		{"failed delete was not applied", unknown, unknown, 0, 100, 100},
		{"key that was never written", 1 << 40, anyVersion, -1, -1, -1},
	} {
		for _, start := range []float64{5, 10.5, 11.1, 15.9, 16.1, 99} {
			for strong, until := range map[bool]float64{false: test.until, true: test.strongUntil} {
				a := &answer{model: m, strong: strong, read: interval{getSeconds(start), getSeconds(start + 0.01)}}
				if test.version != absentVersion {
					a.keys = []int64{test.key}
				}
				if test.version >= 0 {
					a.versions = []int64{test.version}
				}
				var c checker
				c.checkRows(a, []int64{test.key})
				require.Equal(
					t,
					start >= test.from && start <= until,
					c.violationCount == 0,
					"%s at %g s, strong %t: %v",
					test.name,
					start,
					strong,
					c.messages,
				)
			}
		}
	}
	var c checker
	c.checkRows(&answer{model: m, keys: []int64{deleted}, read: interval{13 * time.Second, 14 * time.Second}}, nil)
	require.Equal(t, 2*time.Second, c.maxStaleness)
}

// searchExactly answers from rows, which maps each live key to its version.
func searchExactly(m *model, rows map[int64]int64, filter rankRange, limit int) *answer {
	a := &answer{model: m, query: dataset.GetQueries(m.source, 0, 1), read: interval{time.Minute, time.Minute}}
	getScore := func(key int64) float32 {
		return simd.SquaredL2(a.query, dataset.GetRows(m.source, uint64(rows[key]), 1))
	}
	scores := map[float32]int64{}
	for key := range rows {
		if filter.contains(m.getRank(key)) {
			score := getScore(key)
			scores[score], a.scores = key, append(a.scores, score)
		}
	}
	slices.Sort(a.scores)
	a.scores = a.scores[:limit]
	for _, score := range a.scores {
		a.keys, a.versions = append(a.keys, scores[score]), append(a.versions, rows[scores[score]])
	}
	return a
}

// applyWrites acknowledges random writes, and returns the version of each live key.
func applyWrites(m *model) map[int64]int64 {
	rows, random := map[int64]int64{}, rand.New(rand.NewPCG(2, 2))
	for key := range m.loadedCount {
		rows[key] = key
	}
	for i := range 90 {
		batch := m.planWrite(writeKind(i%3), 30, random, time.Second)
		m.acknowledgeWrite(batch, 2*time.Second, false)
		for j, key := range batch.keys {
			if rows[key] = batch.firstVersion + int64(j); batch.kind == deleteWrite {
				delete(rows, key)
			}
		}
	}
	return rows
}

func TestCheckerRejectsEachDefectOfASearch(t *testing.T) {
	m, filter := newTestModel(), rankRange{100_000, 600_000}
	rows := applyWrites(m)
	for expected, damage := range map[string]func(a *answer){
		"":                   func(*answer) {},
		"occurs twice":       func(a *answer) { a.keys[1], a.versions[1], a.scores[1] = a.keys[0], a.versions[0], a.scores[0] },
		"has score":          func(a *answer) { a.scores[0] *= 0.9 },
		"not ascending":      func(a *answer) { slices.Reverse(a.keys); slices.Reverse(a.versions); slices.Reverse(a.scores) },
		"returned 9 rows":    func(a *answer) { a.keys, a.versions, a.scores = a.keys[:9], a.versions[:9], a.scores[:9] },
		"outside the filter": func(a *answer) { *a = *searchExactly(m, rows, rankRange{}, topK) },
	} {
		a := searchExactly(m, rows, filter, topK)
		damage(a)
		var c checker
		if c.checkSearch(a, &searchPlan{limit: topK, filter: rowFilter{ranks: filter}}); expected == "" {
			require.Empty(t, c.messages)
		} else {
			require.NotEmpty(t, c.messages, expected)
			require.Contains(t, c.messages[0], expected)
		}
	}
}

func TestCountsAreExactWithoutWritesInFlight(t *testing.T) {
	m := newTestModel()
	rows := applyWrites(m)
	var retainedCount int64
	for key := range rows {
		if m.getRank(key) >= retainedRank {
			retainedCount++
		}
	}
	require.Equal(t, m.retainedCount, retainedCount)
	getBounds := m.beginCount()
	low, high := getBounds()
	require.Equal(t, []int{len(rows), len(rows)}, []int{int(low), int(high)})

	random := rand.New(rand.NewPCG(3, 3))
	m.acknowledgeWrite(m.planWrite(insertWrite, 5, random, 0), 0, false)
	m.planWrite(deleteWrite, 3, random, 0)
	low, high = getBounds()
	require.Equal(t, []int{len(rows) - 3, len(rows) + 5}, []int{int(low), int(high)})
}

func TestKeyIsNotWrittenWhileAnEarlierWriteMayApply(t *testing.T) {
	m, random := newTestModel(), rand.New(rand.NewPCG(4, 4))
	retried := m.planWrite(upsertWrite, 20, random, 0)
	m.acknowledgeWrite(retried, 0, true)
	keys := slices.Concat(
		retried.keys,
		m.planWrite(upsertWrite, 20, random, 0).keys,
		m.planWrite(deleteWrite, 1000, random, 0).keys,
	)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(keys))), 1040)
}

func TestRecallIsAgainstTheRowsLiveAtTheTime(t *testing.T) {
	m, filter := newTestModel(), rankRange{0, 300_000}
	loaded := map[int64]int64{}
	for key := range m.loadedCount {
		loaded[key] = key
	}
	early := searchExactly(m, loaded, filter, topK)
	early.read = interval{}
	rows := applyWrites(m)
	incomplete := searchExactly(m, rows, filter, topK+3)
	incomplete.scores = incomplete.scores[3:]
	samples := []*recallSample{
		{
			answer: early,
			filter: rowFilter{ranks: filter},
		},
		{answer: searchExactly(m, rows, filter, topK), filter: rowFilter{ranks: filter}},
		{answer: searchExactly(m, rows, rankRange{}, topK)},
		{answer: incomplete, filter: rowFilter{ranks: filter}},
	}
	computeRecall(t.Context(), m, samples)
	for i, expected := range []float64{1, 1, 1, 0.7} {
		require.InDelta(t, expected, samples[i].recall, 1e-9, "sample %d", i)
	}
}

func TestAnswersAreCheckedWhileAWriteHoldsTheModelMutex(t *testing.T) {
	m := newTestModel()
	batch := m.planWrite(deleteWrite, 1, rand.New(rand.NewPCG(1, 1)), time.Second)
	m.acknowledgeWrite(batch, 2*time.Second, false)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var c checker
	go c.checkRows(
		&answer{model: m, strong: true, keys: batch.keys, read: interval{3 * time.Second, 4 * time.Second}},
		nil,
	)
	require.Eventually(t, func() bool { return c.getViolationCount() == 1 }, 10*time.Second, time.Millisecond)
}

// Each key has one acknowledged state at the time of the reads, so the concurrent writes must not change a verdict.
func TestConcurrentWritesChangeNoVerdictOfAnEarlierRead(t *testing.T) {
	m, random := newTestModel(), rand.New(rand.NewPCG(1, 1))
	batch := m.planWrite(upsertWrite, 20, random, time.Second)
	m.acknowledgeWrite(batch, 2*time.Second, false)
	var versions []int64
	for index := range batch.keys {
		versions = append(versions, batch.firstVersion+int64(index))
	}
	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		for index := range 6000 {
			m.acknowledgeWrite(m.planWrite(writeKind(index%3), 50, random, 5*time.Second), 6*time.Second, false)
		}
	}()
	read := interval{3 * time.Second, 4 * time.Second}
	for isLast := false; !isLast; {
		isLast = isFinished.Load()
		var c checker
		c.checkRows(&answer{model: m, strong: true, keys: batch.keys, versions: versions, read: read}, nil)
		require.Zero(t, c.violationCount, c.messages)
		// The loaded version of a row equals its key.
		c.checkRows(&answer{model: m, strong: true, keys: batch.keys, versions: batch.keys, read: read}, nil)
		require.Equal(t, len(batch.keys), c.violationCount)
	}
}
