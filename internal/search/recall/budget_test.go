package recall

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestAuditsStayWithinTheirBudget(t *testing.T) {
	const searchTime, auditTime, duration = time.Millisecond, 30 * time.Millisecond, 200 * time.Second
	for name, test := range map[string]struct {
		searchRate        int
		isSettled, isBusy bool
		expectedCores     float64
	}{
		"settled":  {searchRate: 2000, isSettled: true, isBusy: true, expectedCores: 2.0 / settledDivisor},
		"urgent":   {searchRate: 2000, isBusy: true, expectedCores: 2.0 / urgentDivisor},
		"not busy": {searchRate: 5, expectedCores: 1.0 / sharedDivisor},
	} {
		var budget Budget
		var account Account
		var usedTime time.Duration
		for now := time.Duration(0); now < duration; now += time.Second / time.Duration(test.searchRate) {
			if now%TickInterval == 0 {
				account.Tick()
			}
			if grant, isGranted := budget.TryAcquire(
				&account,
				&seguepb.ClassEffort{IsSettled: test.isSettled},
				1,
				now,
			); isGranted {
				require.True(t, grant.IsBusy == test.isBusy || now < TickInterval, name)
				usedTime += auditTime
				budget.Release(grant, auditTime, now)
			}
			account.AddSearch(1, searchTime, &seguepb.ClassEffort{IsSettled: test.isSettled})
		}
		require.InDelta(t, test.expectedCores*duration.Seconds(), usedTime.Seconds(), 2*maxSharedCredit.Seconds(), name)
	}
}

// Each audit waits in the queues of overloaded nodes for much longer than it runs.
func TestSlowAuditsOfAnUnsettledClassUseTheirBudget(t *testing.T) {
	const searchTime, auditTime, auditLatency = 2 * time.Millisecond, 10 * time.Millisecond, 250 * time.Millisecond
	const searchCount, searchInterval = 20_000, 500 * time.Microsecond
	var budget Budget
	var account Account
	grantsByEndTime, auditCount := map[time.Duration]Grant{}, 0
	for now := time.Duration(0); now < searchCount*searchInterval; now += searchInterval {
		if grant, isFound := grantsByEndTime[now]; isFound {
			delete(grantsByEndTime, now)
			budget.Release(grant, auditTime, now)
			auditCount++
		}
		if grant, isGranted := budget.TryAcquire(&account, &seguepb.ClassEffort{}, 1, now); isGranted {
			grantsByEndTime[now+auditLatency] = grant
		}
		require.LessOrEqual(t, len(grantsByEndTime), maxBusyGrants)
		account.AddSearch(1, searchTime, &seguepb.ClassEffort{})
	}
	require.InEpsilon(t, float64(searchCount*searchTime/urgentDivisor/auditTime), auditCount, 0.25)
}

func TestOneOrdinaryAuditRunsAtATimeAndRepresentsTheSearchesSinceTheLast(t *testing.T) {
	var budget Budget
	var account Account
	first, isGranted := budget.TryAcquire(&account, &seguepb.ClassEffort{}, 1, 0)
	require.True(t, isGranted)
	account.AddSearch(3, time.Millisecond, nil)
	_, isGranted = budget.TryAcquire(&account, &seguepb.ClassEffort{}, 1, 0)
	require.False(t, isGranted)
	budget.Release(first, time.Millisecond, 0)
	second, isGranted := budget.TryAcquire(&account, &seguepb.ClassEffort{}, 1, 0)
	require.True(t, isGranted)
	require.EqualValues(t, 3, second.SearchCount)
}

func TestFirstProofTakesFewSearchesAndItsBudgetEnds(t *testing.T) {
	const searchTime, auditTime = 3 * time.Millisecond, 12 * time.Millisecond
	var budget Budget
	var account Account
	countAudits := func(searchCount int) (auditCount int) {
		for range searchCount {
			if grant, isGranted := budget.TryAcquire(&account, nil, 1, 0); isGranted {
				_, err := grant.GetReferences().MeasureLosses(ivf.DefaultEffort, func(ivf.Effort) ([]Hit, error) {
					return nil, nil
				})
				require.NoError(t, err)
				budget.Release(grant, auditTime, 0)
				auditCount++
			}
			account.AddSearch(1, searchTime, nil)
		}
		return auditCount
	}
	require.GreaterOrEqual(t, countAudits(1500), 160, "160 audits prove an effort whose loss is 0.025")
	countAudits(5000)
	require.InDelta(t, float64(10_000*searchTime/urgentDivisor/auditTime), countAudits(10_000), 2)
}

func TestRareClassIsBusyAndKeepsItsAccountWhileItsPoolIsBusy(t *testing.T) {
	pool := &Traffic{}
	rare, frequent := &Account{Pool: pool}, &Account{Pool: pool}
	rare.AddSearch(1, time.Millisecond, nil)
	require.False(t, rare.IsBusy())
	for tick := range maxIdleTickCount + 1 {
		frequent.AddSearch(minBusyPoolCount, time.Millisecond, nil)
		pool.Tick()
		require.True(t, rare.IsBusy())
		require.Equal(t, tick < maxIdleTickCount, rare.Tick(), "tick %d", tick)
	}
	pool.Tick()
	require.False(t, rare.IsBusy())
}

func TestFirstAuditsOfManyRareClassesStayWithinTheBudgetOfTheirPool(t *testing.T) {
	const searchTime, auditTime, searchCount = time.Millisecond, 100 * time.Millisecond, 10_000
	var budget Budget
	pool, accounts, usedTime := &Traffic{}, make([]Account, 100), time.Duration(0)
	pool.currentCount.Add(minBusyPoolCount)
	for index := range searchCount {
		account := &accounts[index%len(accounts)]
		account.Pool = pool
		account.Tick()
		if grant, isGranted := budget.TryAcquire(account, nil, 1, 0); isGranted {
			usedTime += auditTime
			budget.Release(grant, auditTime, 0)
		}
		account.AddSearch(1, searchTime, nil)
	}
	require.InDelta(t, (searchCount * searchTime / urgentDivisor).Seconds(), usedTime.Seconds(), 2*auditTime.Seconds())
}
