package schema

import (
	"testing"
	"time"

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
	AdvanceExpiry(record, expiryStartMs+yearMs, 10*time.Second)
	require.NoError(t, SetTTL(record, expiryTTLSeconds+1, expiryStartMs+yearMs))
	require.False(t, isRemovedAt(record, expiryStartMs))

	AdvanceExpiry(record, expiryStartMs+200_000, 190*time.Second)
	require.True(t, isRemovedAt(record, expiryStartMs+89_000-1_000))
	require.False(t, isRemovedAt(record, expiryStartMs+99_000))
	AdvanceExpiry(record, expiryStartMs-yearMs, 10*time.Second)
	require.True(t, isRemovedAt(record, expiryStartMs+89_000-1_000))
}

func TestExpiryResumesAfterTheClockHasJumpedBackAndReturned(t *testing.T) {
	record := newExpiringRecord(t)
	AdvanceExpiry(record, 0, 10*time.Second)
	for elapsedMs := int64(20_000); elapsedMs <= 200_000; elapsedMs += 10_000 {
		AdvanceExpiry(record, expiryStartMs+elapsedMs, 10*time.Second)
	}
	require.True(t, isRemovedAt(record, expiryStartMs))
}

func TestExpiredRowsStayRemovedUnderALongerTTL(t *testing.T) {
	for _, ttlSeconds := range []int64{0, MaxTTLSeconds} {
		record := newExpiringRecord(t)
		AdvanceExpiry(record, expiryStartMs+100_000, 100*time.Second)
		require.False(t, isRemovedAt(record, expiryStartMs))
		require.NoError(t, SetTTL(record, ttlSeconds, expiryStartMs+105_000))
		require.True(t, isRemovedAt(record, expiryStartMs+4_999))
		require.False(t, isRemovedAt(record, expiryStartMs+5_000))
	}
}

func TestNewTTLAfterACorrectedClockRemovesNoNewRow(t *testing.T) {
	const correctedMs = expiryStartMs - 8*3_600_000
	record := newExpiringRecord(t)
	AdvanceExpiry(record, expiryStartMs+10_000, 10*time.Second)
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
				AdvanceExpiry(record, readingsMs[0], 0)
			}
			require.False(t, isRemovedAt(record, expiryStartMs), readingsMs)
			defaultWriteTime := FindHiddenField(record.GetSchema(), WriteTimeField).GetDefaultValue()
			require.Equal(t, EncodeInt64(max(wrongMs, expiryStartMs)), defaultWriteTime)
		}
	}
}
