package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

const expiryStartMs, expiryTTLSeconds = 1_800_000_000_000, 100

func newExpiringRecord(t *testing.T) *seguepb.CollectionRecord {
	record := &seguepb.CollectionRecord{Schema: &seguepb.Schema{}}
	require.NoError(t, SetTTL(record, expiryTTLSeconds, expiryStartMs))
	return record
}

func isRemovedAt(record *seguepb.CollectionRecord, writeTimeMs int64) bool {
	rules := ListRemovalRules(record, nil)
	return len(rules) > 0 && rules[0].IsRemoved(writeTimeMs)
}

func TestClockJumpRemovesNoLiveRowAndRestoresNoRemovedOne(t *testing.T) {
	const yearMs = 365 * 86_400_000
	record := newExpiringRecord(t)
	jumpedTime := &seguepb.ClusterTime{
		UnixMs: expiryStartMs + yearMs + 10_000,
		Gaps:   []*seguepb.ClockGap{{EndUnixMs: expiryStartMs + yearMs, DurationMs: yearMs}},
	}
	AdvanceExpiry(record, ComputeExpiryClock(jumpedTime, expiryTTLSeconds))
	require.NoError(t, SetTTL(record, expiryTTLSeconds+1, expiryStartMs+yearMs))
	require.False(t, isRemovedAt(record, expiryStartMs))

	AdvanceExpiry(record, expiryStartMs+200_000)
	require.True(t, isRemovedAt(record, expiryStartMs+89_000-1_000))
	require.False(t, isRemovedAt(record, expiryStartMs+99_000))
	AdvanceExpiry(record, expiryStartMs-yearMs)
	require.True(t, isRemovedAt(record, expiryStartMs+89_000-1_000))
}

func TestExpiryResumesAfterTheClockHasJumpedBackAndReturned(t *testing.T) {
	record := newExpiringRecord(t)
	AdvanceExpiry(record, 0)
	for elapsedMs := int64(20_000); elapsedMs <= 200_000; elapsedMs += 10_000 {
		require.True(t, IsExpiryDue(record, expiryStartMs+elapsedMs))
		AdvanceExpiry(record, expiryStartMs+elapsedMs)
		require.False(t, IsExpiryDue(record, expiryStartMs+elapsedMs+9_999))
	}
	require.True(t, isRemovedAt(record, expiryStartMs))
}

func TestRestoredSnapshotKeepsExactlyTheRowsThatWereLiveAtItsCreation(t *testing.T) {
	const createdMs, dayMs = expiryStartMs + 500_000, 86_400_000
	for _, createdTime := range []*seguepb.ClusterTime{
		{UnixMs: createdMs},
		{UnixMs: createdMs + dayMs, Gaps: []*seguepb.ClockGap{{EndUnixMs: createdMs + dayMs, DurationMs: dayMs}}},
	} {
		record := newExpiringRecord(t)
		FreezeExpiry(record, createdTime)
		DisableTTL(record, createdTime.GetUnixMs())
		require.EqualValues(t, createdMs-1000*expiryTTLSeconds, record.GetRowRemoval().GetCutoffUnixMs())
	}
}

func TestExpiredRowsStayRemovedUnderALongerTTL(t *testing.T) {
	for _, ttlSeconds := range []int64{0, MaxTTLSeconds} {
		record := newExpiringRecord(t)
		AdvanceExpiry(record, expiryStartMs+100_000)
		require.False(t, isRemovedAt(record, expiryStartMs))
		require.NoError(t, SetTTL(record, ttlSeconds, expiryStartMs+105_000))
		require.True(t, isRemovedAt(record, expiryStartMs+4_999))
		require.False(t, isRemovedAt(record, expiryStartMs+5_000))
	}
}

func TestNewTTLAfterACorrectedClockRemovesNoNewRow(t *testing.T) {
	const correctedMs = expiryStartMs - 8*3_600_000
	record := newExpiringRecord(t)
	AdvanceExpiry(record, expiryStartMs+10_000)
	require.NoError(t, SetTTL(record, 0, correctedMs))
	require.NoError(t, SetTTL(record, expiryTTLSeconds, correctedMs))
	require.False(t, isRemovedAt(record, max(correctedMs, record.GetRowRemoval().GetClockUnixMs())))
}

func TestOneWrongClockOfTwoRemovesAndHidesNoLiveRow(t *testing.T) {
	const dayMs = 86_400_000
	for _, wrongMs := range []int64{expiryStartMs - dayMs, expiryStartMs + dayMs} {
		for _, readingsMs := range [][]int64{{wrongMs, expiryStartMs}, {expiryStartMs, wrongMs}} {
			record := &seguepb.CollectionRecord{Schema: &seguepb.Schema{}}
			for _, ttlSeconds := range []int64{expiryTTLSeconds, 0, expiryTTLSeconds, 1, expiryTTLSeconds} {
				require.NoError(t, SetTTL(record, ttlSeconds, readingsMs...))
				AdvanceExpiry(record, min(readingsMs[0], record.GetRowRemoval().GetClockUnixMs()))
			}
			require.False(t, isRemovedAt(record, expiryStartMs), readingsMs)
			defaultWriteTime := FindHiddenField(record.GetSchema(), WriteTimeField).GetDefaultValue()
			require.Equal(t, EncodeInt64(max(wrongMs, expiryStartMs)), defaultWriteTime)
		}
	}
}

func TestRestoreKeepsTheTTLSuspendedUntilAClientSetsOrDropsOne(t *testing.T) {
	for _, ttlSeconds := range []int64{0, 5} {
		record := newExpiringRecord(t)
		for range 2 {
			DisableTTL(record, expiryStartMs)
			require.EqualValues(t, expiryTTLSeconds, GetSuspendedTTL(record))
		}
		require.NoError(t, SetTTL(record, ttlSeconds, expiryStartMs))
		require.Empty(t, record.GetAttributes())
	}
}
