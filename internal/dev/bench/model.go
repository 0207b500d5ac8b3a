package bench

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/dev/dataset"
)

// A row has four fields besides its vector. The key determines rank and bucket. The version is unique
// to each put, and determines the vector.
const (
	// Ranks are uniform. Only loaded rows have a rank of at least retainedRank, and they are never deleted.
	rankCount    = 1_000_000
	retainedRank = 900_000
	// keysPerBucket loaded rows share a bucket. They are spread over all shards and segments.
	keysPerBucket = 40
)

// Special values of a version.
const (
	absentVersion = -1
	// anyVersion matches every put: the row was returned without its version.
	anyVersion = -2
)

const never = time.Duration(math.MaxInt64)

type writeKind uint8

const (
	insertWrite writeKind = iota
	upsertWrite
	deleteWrite
)

// event is one write of one key. Times are since the start of the run. It holds no pointer, so the
// garbage collector does not scan the history.
type event struct {
	sentAt time.Duration
	// acknowledgedAt is never for a write that is pending or has failed; it may apply at any time.
	acknowledgedAt atomic.Int64
	key            int32
	// previous is the number of the key's preceding event, or 0. Event n is events[n-1].
	previous int32
	kind     writeKind
}

func (e *event) getAcknowledgedAt() time.Duration { return time.Duration(e.acknowledgedAt.Load()) }

type keyState struct {
	// latestEvent is stored after that event is complete.
	latestEvent atomic.Int32
	// reserved keys are not written: a write of the key may still be applied.
	reserved bool
}

// pagedSlice grows without moving its elements. One goroutine may append while any number read.
type pagedSlice[T any] struct {
	pages  atomic.Pointer[[]*[1 << 16]T]
	length atomic.Int64
}

func (s *pagedSlice[T]) getLength() int { return int(s.length.Load()) }

func (s *pagedSlice[T]) get(index int) *T { return &(*s.pages.Load())[index>>16][index&0xffff] }

// appendZero adds a zero value, and returns its address.
func (s *pagedSlice[T]) appendZero() *T {
	index := s.getLength()
	if index == 0 {
		s.pages.Store(new([]*[1 << 16]T))
	}
	if index&0xffff == 0 {
		s.pages.Store(new(append(*s.pages.Load(), new([1 << 16]T))))
	}
	s.length.Add(1)
	return s.get(index)
}

// model is the history of one collection. A key has at most one write in flight, so its events are in
// the order in which they apply. Key k < loadedCount starts with version k; event n puts version
// loadedCount+n-1. A deleted key is not written again.
type model struct {
	name        string
	loadedCount int64
	bucketCount int64
	// retainedCount is the number of rows with a rank of at least retainedRank.
	retainedCount int64
	// fillVector writes the vector of a version.
	fillVector func(version int64, vector []float32)
	source     dataset.Source
	workload   workload

	firstProductsOnce sync.Once
	firstProducts     []product

	// mutex serializes the writes. The check of an answer reads keys and events without it: on a saturated host, the
	// waiting checks would occupy all maxWorkerCount workers, and each write would wait behind them.
	mutex    sync.Mutex
	keys     pagedSlice[keyState]
	events   pagedSlice[event]
	liveKeys pagedSlice[int32]
	// sentRows and acknowledgedRows are indexed by writeKind.
	sentRows, acknowledgedRows [3]int64
}

func newModel(name string, loadedCount int64) *model {
	m := &model{
		name:        name,
		workload:    rangeWorkload{},
		loadedCount: loadedCount,
		bucketCount: max(loadedCount/keysPerBucket, 1),
	}
	for key := range loadedCount {
		m.keys.appendZero()
		*m.liveKeys.appendZero() = int32(key)
		if m.getRank(key) >= retainedRank {
			m.retainedCount++
		}
	}
	return m
}

func (m *model) getRank(key int64) int64 {
	if key < m.loadedCount {
		return int64(dataset.Hash(uint64(key)) % rankCount)
	}
	return int64(dataset.Hash(uint64(key)) % retainedRank)
}

func (m *model) getBucket(key int64) int64 { return key % m.bucketCount }

// writeBatch is a request's rows. Row i has version firstVersion+i.
type writeBatch struct {
	kind         writeKind
	keys         []int64
	firstVersion int64
}

// planWrite records up to rowCount writes as sent at now. Upserts follow a Zipf distribution over
// the live keys, and deletes a uniform one.
func (m *model) planWrite(kind writeKind, rowCount int, random *rand.Rand, now time.Duration) writeBatch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	batch := writeBatch{
		kind:         kind,
		keys:         make([]int64, 0, rowCount),
		firstVersion: m.loadedCount + int64(m.events.getLength()),
	}
	for attempt := 0; len(batch.keys) < rowCount && attempt < 50*rowCount; attempt++ {
		key := m.selectKeyLocked(kind, random)
		if key < 0 {
			continue
		}
		state := m.keys.get(int(key))
		write := m.events.appendZero()
		*write = event{sentAt: now, key: key, previous: state.latestEvent.Load(), kind: kind}
		write.acknowledgedAt.Store(int64(never))
		state.latestEvent.Store(int32(m.events.getLength()))
		state.reserved = true
		batch.keys = append(batch.keys, int64(key))
	}
	m.sentRows[kind] += int64(len(batch.keys))
	return batch
}

// drawZipf returns a value in [0, count) whose probability is about proportional to 1/(value+1).
func drawZipf(random *rand.Rand, count int) int { return selectZipf(random.Float64(), count) }

// selectZipf is drawZipf for a uniform fraction in [0, 1).
func selectZipf(fraction float64, count int) int {
	return min(int(math.Pow(float64(count+1), fraction)), count) - 1
}

// describeVersion returns the product of a put, and writes its vector in the form that the checker compares.
func (m *model) describeVersion(key, version int64, vector []float32) product {
	m.fillVector(version, vector)
	row := m.workload.describeProduct(key, version, vector)
	m.workload.getMetric().normalizeVector(vector)
	return row
}

// selectKeyLocked returns -1 if the key that it drew cannot be written.
func (m *model) selectKeyLocked(kind writeKind, random *rand.Rand) int32 {
	if kind == insertWrite {
		key := int32(m.keys.getLength())
		m.keys.appendZero()
		*m.liveKeys.appendZero() = key
		return key
	}
	index := random.IntN(m.liveKeys.getLength())
	if kind == upsertWrite {
		index = drawZipf(random, m.liveKeys.getLength())
	}
	key := *m.liveKeys.get(index)
	if m.keys.get(int(key)).reserved || kind == deleteWrite && m.getRank(int64(key)) >= retainedRank {
		return -1
	}
	if kind == deleteWrite {
		m.liveKeys.length.Add(-1)
		*m.liveKeys.get(index) = *m.liveKeys.get(m.liveKeys.getLength())
	}
	return key
}

// acknowledgeWrite records a success. If an earlier attempt may still be applied, the keys stay reserved.
func (m *model) acknowledgeWrite(batch writeBatch, now time.Duration, attemptInFlight bool) {
	// A check does not wait for the mutex, so it must see the acknowledgement without it.
	for i := range batch.keys {
		m.events.get(int(batch.firstVersion-m.loadedCount) + i).acknowledgedAt.Store(int64(now))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range batch.keys {
		m.keys.get(int(key)).reserved = attemptInFlight
	}
	m.acknowledgedRows[batch.kind] += int64(len(batch.keys))
}

// interval is the time from a read's first attempt to its response.
type interval struct{ start, end time.Duration }

// explainState finds the latest state of key that matches version and can exist before the read ends.
// staleness is the time from the acknowledgement of the write that replaced that state to the read's
// start, or 0. explained is false if the key never had such a state.
func (m *model) explainState(key, version int64, read interval) (staleness time.Duration, explained bool) {
	if key < 0 || key >= int64(m.keys.getLength()) {
		return 0, version == absentVersion
	}
	matches := func(stored int64) bool { return stored == version || version == anyVersion && stored != absentVersion }
	for number := m.keys.get(int(key)).latestEvent.Load(); number != 0; {
		write := m.events.get(int(number - 1))
		stored := m.loadedCount + int64(number-1)
		if write.kind == deleteWrite {
			stored = absentVersion
		}
		if write.sentAt <= read.end && matches(stored) {
			return staleness, true
		}
		if acknowledgedAt := write.getAcknowledgedAt(); acknowledgedAt < read.start {
			staleness = read.start - acknowledgedAt
		}
		number = write.previous
	}
	if key < m.loadedCount {
		return staleness, matches(key)
	}
	return staleness, version == absentVersion
}

// isLiveLocked reports whether version was certainly the row of key during the whole read.
func (m *model) isLiveLocked(key, version int64, read interval) bool {
	for number := m.keys.get(int(key)).latestEvent.Load(); number != 0; {
		write := m.events.get(int(number - 1))
		if write.sentAt <= read.end {
			return m.loadedCount+int64(number-1) == version && write.kind != deleteWrite &&
				write.getAcknowledgedAt() < read.start
		}
		number = write.previous
	}
	return key == version && key < m.loadedCount
}

// getKeyLocked returns the key of a version, or false if the version is a delete.
func (m *model) getKeyLocked(version int64) (key int64, isPut bool) {
	if version < m.loadedCount {
		return version, true
	}
	write := m.events.get(int(version - m.loadedCount))
	return int64(write.key), write.kind != deleteWrite
}

// listBucket returns every key that the bucket has had.
func (m *model) listBucket(bucket int64) (keys []int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := bucket; key < int64(m.keys.getLength()); key += m.bucketCount {
		keys = append(keys, key)
	}
	return keys
}

// sampleRecentKeys returns distinct keys of the last recentCount events, the newest most often.
func (m *model) sampleRecentKeys(count, recentCount int, random *rand.Rand) (keys []int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seen := map[int32]bool{}
	for range min(count, m.events.getLength()) {
		age := int(math.Pow(random.Float64(), 3) * float64(min(recentCount, m.events.getLength())))
		if key := m.events.get(m.events.getLength() - 1 - age).key; !seen[key] {
			seen[key] = true
			keys = append(keys, int64(key))
		}
	}
	return keys
}

// beginCount is called before a strong count. The result, called after it, returns the count's bounds.
func (m *model) beginCount() (getBounds func() (low, high int64)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	acknowledged := m.acknowledgedRows
	return func() (low, high int64) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.loadedCount + acknowledged[insertWrite] - m.sentRows[deleteWrite], m.loadedCount + m.sentRows[insertWrite] - acknowledged[deleteWrite]
	}
}

// listFirstProducts returns the loaded versions of the first keys. A product follows from its vector, which is too
// expensive to generate for every row.
func (m *model) listFirstProducts() []product {
	const maxProductCount = 50_000
	m.firstProductsOnce.Do(func() {
		vector := make([]float32, m.source.Dimension())
		for key := range min(m.loadedCount, maxProductCount) {
			m.firstProducts = append(m.firstProducts, m.describeVersion(key, key, vector))
		}
	})
	return m.firstProducts
}
