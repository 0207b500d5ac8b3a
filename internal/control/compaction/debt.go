package compaction

// The limits of a shard's debt. journal/control/compaction-debt.md has the measurements.
const (
	// maxDeadRatio is the ratio of dead to live bytes at which a shard is merged into one run.
	maxDeadRatio = 0.6
	// minWriteAmplification is the number of times that compaction rewrites a flushed byte, in the
	// required rate of a shard without debt. The required rate grows with the debt up to maxPressure times that.
	minWriteAmplification = 2
	maxPressure           = 4
	// Writes are refused at overloadRunCount runs or overloadDeadRatio, if the newer runs or the dead rows
	// amount to overloadSegmentCount full segments. One small merge ends a smaller debt.
	overloadRunCount     = 100
	overloadDeadRatio    = 1.5
	overloadSegmentCount = 4
	// They are also refused at overloadSmallRunCount runs of any size, which bounds the manifest.
	overloadSmallRunCount = 500
)

// Debt is how far the compaction of a shard is behind its writes.
type Debt struct {
	LiveBytes, DeadBytes uint64
	// Pressure is at least 1. It exceeds 1 by the factor by which the shard exceeds a trigger's threshold.
	Pressure float64
	// IsOverloaded is set if the shard's writes must wait for compaction.
	IsOverloaded bool
	// IsMerging is set while a task merges the shard for its dead rows.
	IsMerging bool
}

// MeasureDebt returns the debt of input's shard.
func MeasureDebt(input Input) Debt {
	runs := input.listRuns()
	var debt Debt
	debt.LiveBytes, debt.DeadBytes = input.measureRuns(runs)
	var storedBytes, largestRunBytes uint64
	for _, run := range runs {
		runBytes := sumSegmentBytes(run.segments)
		storedBytes, largestRunBytes = storedBytes+runBytes, max(largestRunBytes, runBytes)
	}
	// Deletes alone add no data, so only the dead bytes that newer runs have replaced count.
	replacedBytes := min(debt.DeadBytes, storedBytes-largestRunBytes)
	deadRatio := float64(replacedBytes) / float64(max(largestRunBytes, debt.LiveBytes, 1))
	debt.Pressure = min(max(float64(len(runs))/maxRunCount, deadRatio/maxDeadRatio, 1), maxPressure)
	overloadBytes := overloadSegmentCount * input.SegmentBytes
	debt.IsOverloaded = len(runs) >= overloadSmallRunCount ||
		len(runs) >= overloadRunCount && storedBytes-largestRunBytes >= overloadBytes ||
		deadRatio >= overloadDeadRatio && replacedBytes >= overloadBytes
	for _, task := range input.Running {
		debt.IsMerging = debt.IsMerging || task.Trigger == TriggerDeadRows && task.RunID == ""
	}
	return debt
}

// measureRuns returns the bytes that a merge of runs would write and drop. Replicas also count
// unflushed deletes, which a merge cannot apply, and the rows outside the shard's range, which have their own trigger.
func (s Shard) measureRuns(runs []run) (liveBytes, deadBytes uint64) {
	var deadRowCount uint64
	segments := concatSegments(runs)
	for _, segment := range segments {
		foreignRowCount := uint64((1 - s.estimateInRangeFraction(segment)) * float64(segment.GetRowCount()))
		deadRowCount += max(s.DeadRowCounts[segment.GetId()], foreignRowCount) - foreignRowCount
	}
	deadRowCount = min(
		deadRowCount,
		countRows(segments),
		countTombstones(ListTombstoneFiles(s.Manifest.GetContents().GetTombstoneFiles(), segments)),
	)
	storedBytes := sumSegmentBytes(segments)
	deadBytes = uint64(float64(storedBytes) * float64(deadRowCount) / float64(max(countRows(segments), 1)))
	return storedBytes - deadBytes, deadBytes
}

// GetDeadRatio returns the ratio of dead to live bytes.
func (d Debt) GetDeadRatio() float64 { return float64(d.DeadBytes) / float64(max(d.LiveBytes, 1)) }

// SelectEarlyMerge returns the index of the shard of a collection that should be merged before it
// reaches maxDeadRatio, or -1. Hash shards collect dead rows at the same rate, and would all reach it
// together. Merging the one with the highest ratio whenever the mean is that of evenly staggered shards
// keeps the collection's size and its background traffic constant.
func SelectEarlyMerge(debts []Debt) int {
	var total Debt
	selected := -1
	for index, debt := range debts {
		total.LiveBytes += debt.LiveBytes
		if debt.IsMerging {
			continue
		}
		total.DeadBytes += debt.DeadBytes
		if selected < 0 || debt.GetDeadRatio() > debts[selected].GetDeadRatio() {
			selected = index
		}
	}
	if shardCount := float64(len(debts)); total.GetDeadRatio() < maxDeadRatio*(shardCount+1)/(2*shardCount) {
		return -1
	}
	return selected
}

// ComputeRequiredRate returns the background bytes per second that a shard's compaction needs. Each
// rewritten byte is read, written, and downloaded by every replica.
func ComputeRequiredRate(debt Debt, flushedBytesPerSecond float64, replicaCount int) float64 {
	return flushedBytesPerSecond * minWriteAmplification * debt.Pressure * float64(2+replicaCount)
}
