package compaction

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// The thresholds of retraining, as multiples of the row count.
const (
	retrainGrowth = 4
	// During a bulk load each new codebook is soon outgrown, and costs a rewrite of every row.
	loadingRetrainGrowth = 64
	// A codebook from the middle of a load has seen only a prefix of the rows, which may be ordered.
	provisionalRetrainGrowth = 1.5
	retrainTurnover          = 3
	// Imbalance counts only after this turnover, because identical vectors are imbalanced under any codebook.
	imbalanceTurnover = 0.5
	maxImbalance      = 4
	// A provisional codebook with this imbalance has seen a prefix that does not represent the later rows.
	maxProvisionalImbalance = 2
	// From largeRowCount rows on, a training and a reassignment take minutes, so none waits for the end of a load or is
	// caused by it. A codebook from within such a load is sized for retrainGrowth times its rows instead. A load
	// has no other training from largeRowCount/retrainGrowth rows on. journal/control/load-rewrites.md has the measurements.
	largeRowCount = 32 << 20
	// minRowsPerList is the mean list size below which sampling noise dominates a run's imbalance.
	minRowsPerList = 8
)

// TrainingInput is everything that PlanTraining reads.
type TrainingInput struct {
	// Shards are all shards of one collection.
	Shards      []Shard
	MinRowCount uint64
	// Loading is set while the collection grows quickly, and Provisional if it did so when the active
	// codebook was trained.
	Loading, Provisional bool
	// Converting is set while any file of the collection is in an old format.
	Converting bool
	// Recent is set shortly after a training. Drift does not trigger another then.
	Recent bool
	// ReplacedIDs are the codebooks whose replacement an operator has requested.
	ReplacedIDs []uint64
}

// Training is a planned codebook.
type Training struct {
	FieldID uint32
	Reason  string
	// RowCount and FlushedRowCount describe the whole collection.
	RowCount, FlushedRowCount uint64
	// TargetRowCount is the row count to size the codebook for.
	TargetRowCount uint64
	// Segments are those of enough shards for a sample. Each shard is a uniform sample of the collection.
	Segments []*seguepb.Segment
}

// PlanTraining returns the codebook that a collection needs next, or nil.
func PlanTraining(input TrainingInput) *Training {
	if len(input.Shards) == 0 {
		return nil
	}
	collection := input.Shards[0].Collection
	training, isReassigning := &Training{}, false
	for _, shard := range input.Shards {
		rowCount, _ := shard.EstimateLiveSize()
		training.RowCount += rowCount
		training.FlushedRowCount += shard.Manifest.GetFlushedRowCount()
		isReassigning = isReassigning ||
			slices.ContainsFunc(
				shard.listSegments(),
				func(segment *seguepb.Segment) bool { return NeedsReassignment(collection, segment) },
			)
	}
	if training.RowCount < input.MinRowCount {
		return nil
	}
	training.TargetRowCount = training.RowCount
	if input.Loading && training.RowCount >= largeRowCount {
		training.TargetRowCount *= retrainGrowth
	}
	for _, field := range collection.GetSchema().GetFields() {
		if !isIndexed(field) {
			continue
		}
		codebook := schema.FindActiveCodebook(collection, field.GetId())
		if !isUsable(collection, codebook) {
			training.Reason = "no codebook"
		} else if !input.Converting && !isReassigning {
			training.Reason = findRetrainingReason(input, training, codebook)
		}
		if training.Reason != "" {
			training.FieldID, training.Segments = field.GetId(), selectSample(input.Shards, training.TargetRowCount)
			return training
		}
	}
	return nil
}

func isIndexed(field *seguepb.Field) bool {
	return schema.IsVector(field) && field.GetMetric() != seguepb.Metric_METRIC_UNSPECIFIED
}

// LacksCodebook reports whether a vector field has a metric but no codebook for it.
func LacksCodebook(collection *seguepb.CollectionRecord) bool {
	return slices.ContainsFunc(collection.GetSchema().GetFields(), func(field *seguepb.Field) bool {
		return isIndexed(field) && !isUsable(collection, schema.FindActiveCodebook(collection, field.GetId()))
	})
}

func findRetrainingReason(input TrainingInput, training *Training, codebook *seguepb.CodebookReference) string {
	growth := float64(training.RowCount) / float64(max(codebook.GetTrainedRowCount(), 1))
	turnover := (float64(training.FlushedRowCount) - float64(codebook.GetFlushedRowCount())) / float64(
		training.RowCount,
	)
	isLarge := training.RowCount >= largeRowCount
	switch {
	case slices.Contains(input.ReplacedIDs, codebook.GetId()):
		return "request"
	case growth >= loadingRetrainGrowth && training.RowCount < largeRowCount/retrainGrowth,
		growth >= retrainGrowth && isLarge:
		return "growth"
	case input.Loading:
		return ""
	case growth >= retrainGrowth || input.Provisional && !isLarge && growth >= provisionalRetrainGrowth:
		return "growth"
	case input.Provisional && turnover >= 1-1/provisionalRetrainGrowth &&
		estimateImbalance(input.Shards, codebook) > maxProvisionalImbalance:
		return "imbalance"
	case input.Recent:
		return ""
	case turnover >= retrainTurnover:
		return "turnover"
	case turnover >= imbalanceTurnover && estimateImbalance(input.Shards, codebook) > maxImbalance:
		return "imbalance"
	}
	return ""
}

// estimateImbalance returns the size of a random row's list over the mean list size, averaged over
// the large runs. It is 1 for equal lists, and 0 if no run is large enough.
func estimateImbalance(shards []Shard, codebook *seguepb.CodebookReference) float64 {
	var weightedSum, totalRowCount float64
	for _, shard := range shards {
		for _, run := range shard.listRuns() {
			rowCount, squaredRowCount := float64(countRows(run.segments)), 0.0
			if getSortIndex(run.segments[0]).GetCodebookId() != codebook.GetId() ||
				rowCount < minRowsPerList*float64(codebook.GetListCount()) {
				continue
			}
			// Each partition of a run has an equal share of every list.
			partitions := map[uint64]bool{}
			for _, segment := range run.segments {
				squaredRowCount += float64(getSortIndex(segment).GetSquaredListRowCount())
				partitions[segment.GetRange().GetStart()] = true
			}
			squaredRowCount *= float64(len(partitions))
			weightedSum += float64(codebook.GetListCount()) * squaredRowCount / max(rowCount, 1)
			totalRowCount += rowCount
		}
	}
	return weightedSum / max(totalRowCount, 1)
}

func selectSample(shards []Shard, collectionRowCount uint64) (segments []*seguepb.Segment) {
	// The list count grows with the square root of the row count.
	requiredRowCount := uint64(512 * math.Sqrt(float64(collectionRowCount)))
	selected := map[string]bool{}
	for _, shard := range shards {
		for _, segment := range shard.listSegments() {
			// The children of a split share segments.
			if !selected[segment.GetId()] {
				selected[segment.GetId()] = true
				segments = append(segments, segment)
			}
		}
		if countRows(segments) >= requiredRowCount {
			break
		}
	}
	return segments
}

// CommitCodebook makes codebook the active one of its field.
func CommitCodebook(collection *seguepb.CollectionRecord, codebook *seguepb.CodebookReference) error {
	if schema.FindField(collection.GetSchema(), codebook.GetFieldId()).GetMetric() != codebook.GetMetric() ||
		collection.GetHeader() == nil {
		return ErrInputsChanged
	}
	collection.Codebooks = slices.DeleteFunc(
		collection.Codebooks,
		func(other *seguepb.CodebookReference) bool { return other.GetId() == codebook.GetId() },
	)
	for _, other := range collection.Codebooks {
		other.Active = other.GetActive() && other.GetFieldId() != codebook.GetFieldId()
	}
	codebook = proto.CloneOf(codebook)
	codebook.Active = true
	collection.Codebooks = append(collection.Codebooks, codebook)
	return nil
}
