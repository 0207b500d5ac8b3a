package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

// shiftFixture has one shard on two nodes, and an explicit clock. The shift of shifted begins at startTime.
type shiftFixture struct {
	pool              *nodePool
	route             *route
	shifted, survivor *queryNode
	startTime         time.Duration
}

func newShiftFixture(t *testing.T) *shiftFixture {
	router := newTestReader(t, Config{}, makeCollection(startNodes(t, 2))).router
	f := &shiftFixture{pool: router.nodes, route: router.table.Load().byID[1], startTime: time.Hour}
	f.shifted, f.survivor = f.route.shards[0].nodes[0], f.route.shards[0].nodes[1]
	// The survivor has the higher cost, so only the shift gives it a call.
	f.shifted.progressTime.Store(int64(f.startTime))
	f.survivor.progressTime.Store(int64(f.startTime + shiftRampDuration - 1))
	f.survivor.latency.Store(int64(5 * time.Millisecond))
	f.survivor.callCount.Store(3)
	f.pool.setShiftedAddresses([]string{f.shifted.address}, f.startTime)
	return f
}

// countSurvivorCalls returns how many of 1,000 reads choose the survivor at elapsed after startTime.
func (f *shiftFixture) countSurvivorCalls(class readClass, elapsed time.Duration) (callCount int) {
	for range 1000 {
		r := &read{route: f.route, readPlan: readPlan{class: class}}
		if r.chooseNode(0, f.startTime+elapsed) == f.survivor {
			callCount++
		}
	}
	return callCount
}

func TestShiftMovesARisingShareOfTheReads(t *testing.T) {
	f := newShiftFixture(t)
	assert.Zero(t, f.countSurvivorCalls(lightRead, 0))
	assert.InDelta(t, 500, f.countSurvivorCalls(lightRead, shiftRampDuration/2), 150)
	assert.Empty(t, f.pool.buildShiftReport(f.startTime+shiftRampDuration/2).GetFullyShiftedAddresses())
	assert.Equal(t, 1000, f.countSurvivorCalls(lightRead, shiftRampDuration))
	report := f.pool.buildShiftReport(f.startTime + shiftRampDuration)
	assert.Equal(t, []string{f.shifted.address}, report.GetFullyShiftedAddresses())
	assert.Empty(t, report.GetIdleAddresses())
	assert.Zero(t, report.GetCallTotals()[f.survivor.address].GetReturnedCount())

	f.pool.setShiftedAddresses(nil, f.startTime+shiftRampDuration)
	assert.Zero(t, f.countSurvivorCalls(lightRead, shiftRampDuration))
	assert.Nil(t, f.pool.buildShiftReport(f.startTime+shiftRampDuration))
}

func TestLateSurvivorReturnsTheReadsOfOneClassUntilItHasAnswered(t *testing.T) {
	const roundTripTime = 40 * time.Millisecond
	for name, test := range map[string]struct {
		response *seguepb.ReadResponse
		duration time.Duration
		isLate   bool
	}{
		"a distant node":    {&seguepb.ReadResponse{}, roundTripTime + 10*time.Millisecond, false},
		"an expensive read": {&seguepb.ReadResponse{ExecutionUs: 80_000, QueueWaitMs: 80}, 200 * time.Millisecond, false},
		"a socket's queue":  {&seguepb.ReadResponse{}, roundTripTime + 30*time.Millisecond, true},
		"a standing queue":  {&seguepb.ReadResponse{QueueWaitMs: 30}, roundTripTime, true},
		"a refusal":         {&seguepb.ReadResponse{Error: seguepb.ReadError_READ_ERROR_OVERLOADED}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newShiftFixture(t)
			f.survivor.shift.recordResponse(&seguepb.ReadResponse{}, lightRead, false, roundTripTime)
			f.survivor.shift.recordResponse(test.response, lightRead, false, test.duration)
			expectedReturnedCount := map[bool]int{true: 1000}[test.isLate]
			assert.Equal(t, 1000-expectedReturnedCount, f.countSurvivorCalls(lightRead, shiftRampDuration))
			totals := f.pool.buildShiftReport(f.startTime).GetCallTotals()[f.survivor.address]
			assert.EqualValues(t, 1000, totals.GetShiftedCount())
			assert.Equal(t, test.isLate, totals.GetWaitUs() == 30_000 || totals.GetFailedCount() == 1)
			assert.EqualValues(t, expectedReturnedCount, totals.GetReturnedCount())
			assert.Equal(t, 1000, f.countSurvivorCalls(heavyRead, shiftRampDuration))
			f.survivor.callCount.Store(0)
			assert.Equal(t, 1000, f.countSurvivorCalls(lightRead, shiftRampDuration))
		})
	}
}

func TestSilentSurvivorReturnsTheReadsUnlessItOnlyRunsScans(t *testing.T) {
	f := newShiftFixture(t)
	require.Equal(t, 1000, f.countSurvivorCalls(heavyRead, time.Second))
	assert.Equal(t, 1000, f.countSurvivorCalls(lightRead, 2*time.Second))
	assert.Zero(t, f.countSurvivorCalls(lightRead, 2*time.Second+2*maxShiftWait))
}

func TestShiftedNodeTakesHedgesAndKeepsItsIterations(t *testing.T) {
	f := newShiftFixture(t)
	now := f.startTime + shiftRampDuration
	hedged := &read{route: f.route}
	hedged.calls = []*call{{node: f.survivor, shardIndexes: []uint32{0}}}
	assert.Same(t, f.shifted, hedged.chooseNode(0, now))
	for id := range uint64(20) {
		page := &read{route: f.route, readPlan: readPlan{iteration: &seguepb.Iteration{Id: id}}}
		assert.Same(t, page.chooseNode(0, f.startTime), page.chooseNode(0, now))
	}
}

func TestShiftReportHasTheCallsOfEachNode(t *testing.T) {
	mocks := startNodes(t, 2)
	collection := makeCollection(mocks[:1], mocks[1:])
	r := newTestReader(t, Config{}, collection)
	pool, addresses := r.router.nodes, []string{mocks[0].address}
	pool.setShiftedAddresses(addresses, readClock())
	assert.Equal(t, addresses, pool.buildShiftReport(readClock()).GetIdleAddresses())
	pool.setShiftedAddresses(nil, readClock())

	mocks[1].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		response.ExecutionUs = 70
		return response
	})
	callTime := readClock()
	requireExactCount(t, r, collection)
	pool.setShiftedAddresses(addresses, callTime)
	report := pool.buildShiftReport(callTime)
	assert.Empty(t, report.GetIdleAddresses())
	assert.EqualValues(t, 1, report.GetCallTotals()[mocks[1].address].GetAnsweredCount())
	assert.EqualValues(t, 70, report.GetCallTotals()[mocks[1].address].GetExecutionUs())
}

func TestWaitForTheLogIsNeitherExecutionNorSilence(t *testing.T) {
	for name, test := range map[string]struct{ reportedWaitUs, expectedExecutionUs uint32 }{
		"the node reports the wait":   {99_700, 300},
		"the node predates the field": {0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newShiftFixture(t)
			response := &seguepb.ReadResponse{ExecutionUs: 100_000, ReadIndexWaitUs: test.reportedWaitUs}
			f.survivor.shift.recordResponse(response, strongRead, true, 101*time.Millisecond)
			totals := f.pool.buildShiftReport(f.startTime).GetCallTotals()[f.survivor.address]
			assert.EqualValues(t, test.expectedExecutionUs, totals.GetExecutionUs())
			require.Equal(t, 1000, f.countSurvivorCalls(strongRead, time.Second))
			assert.Equal(t, 1000, f.countSurvivorCalls(strongRead, time.Second+100*time.Millisecond))
			assert.Zero(t, f.countSurvivorCalls(strongRead, time.Second+100*time.Millisecond+2*maxShiftWait))
		})
	}
}

func TestOnlySignsOfOverloadCountAsFailedCalls(t *testing.T) {
	for code, expectedCount := range map[seguepb.ReadError]int{
		seguepb.ReadError_READ_ERROR_OVERLOADED: 1, seguepb.ReadError_READ_ERROR_CANCELED: 1,
		seguepb.ReadError_READ_ERROR_UNAVAILABLE: 0, seguepb.ReadError_READ_ERROR_INVALID: 0,
	} {
		f := newShiftFixture(t)
		f.survivor.shift.recordResponse(&seguepb.ReadResponse{Error: code}, lightRead, false, time.Millisecond)
		assert.EqualValues(t, expectedCount, f.survivor.shift.failedCount.Load(), code)
		assert.Equal(t, 1000*(1-expectedCount), f.countSurvivorCalls(lightRead, shiftRampDuration), code)
	}
}

func TestCancellationCountsAsAFailedCallOnlyIfAnotherReplicaHasAnswered(t *testing.T) {
	frame, err := (&readcodec.Response{Error: seguepb.ReadError_READ_ERROR_CANCELED}).AppendBinary(nil)
	require.NoError(t, err)
	for isAnswered, expectedCount := range map[bool]int{false: 0, true: 1} {
		for _, remainingTime := range []time.Duration{0, time.Hour} {
			mocks := startNodes(t, 1)
			reader := newTestReader(t, Config{}, makeCollection(mocks))
			r := acquireRead(reader, &readPlan{}, readClock()+remainingTime) // finishCall releases it.
			r.resetShards(reader.router.table.Load().byID[1])
			node := r.route.shards[0].nodes[0]
			c := r.addCall(node, readClock())
			if isAnswered {
				r.shards = r.shards[:0]
			}
			r.finishCalls()
			require.NoError(t, node.finishCall(c, frame, readClock()))
			assert.EqualValues(t, expectedCount, node.shift.failedCount.Load())
		}
	}
}

func TestTimesOfAnAbandonedCallCount(t *testing.T) {
	const canceled = seguepb.ReadError_READ_ERROR_CANCELED
	for name, test := range map[string]struct {
		response                            *readcodec.Response
		expectedExecutionUs, expectedWaitUs uint64
	}{
		"after a wait":   {&readcodec.Response{Error: canceled, ExecutionUs: 30000, QueueWaitMs: 120}, 30000, 40000},
		"in the queue":   {&readcodec.Response{Error: canceled, QueueWaitMs: 150}, 0, 40000},
		"without a wait": {&readcodec.Response{Error: canceled, ExecutionUs: 150000}, 150000, 0},
		"without times":  {&readcodec.Response{Error: canceled}, 150000, 0},
		"at the node's deadline": {
			&readcodec.Response{Error: seguepb.ReadError_READ_ERROR_UNAVAILABLE, ExecutionUs: 30000}, 30000, 40000,
		},
	} {
		frame, err := test.response.AppendBinary(nil)
		require.NoError(t, err)
		reader := newTestReader(t, Config{}, makeCollection(startNodes(t, 1)))
		r := acquireRead(reader, &readPlan{}, readClock()) // finishCall releases it.
		r.resetShards(reader.router.table.Load().byID[1])
		node := r.route.shards[0].nodes[0]
		c := r.addCall(node, readClock())
		r.finishCalls()
		require.NoError(t, node.finishCall(c, frame, c.sendTime+150*time.Millisecond))
		assert.Equal(t, test.expectedExecutionUs, node.shift.executionMicroseconds.Load(), name)
		assert.Equal(t, test.expectedWaitUs, node.shift.waitMicroseconds.Load(), name)
		assert.Equal(t, test.expectedWaitUs > 0, node.shift.isLate[r.class].Load(), name)
		assert.Zero(t, node.shift.failedCount.Load(), name)
	}
}
