package worker

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
)

const (
	// A sparse sample has minSampleRequests ranged reads of several adjacent rows each. It has more if a
	// read would exceed maxAdjacentRows, since adjacent rows are from one list.
	minSampleRequests = 8192
	maxAdjacentRows   = 32
	// A sample of at least one in denseSampleRatio rows is read in ranges of up to denseReadBytes that
	// include the rows between the sampled ones. So is a sample whose sparse reads would start less than
	// minSparseStrideBytes apart, because a request's latency exceeds the transfer time of those bytes.
	denseSampleRatio     = 4
	denseReadBytes       = 4 << 20
	minSparseStrideBytes = 256 << 10
	sampleConcurrency    = 48
	// The pilot sample, which gives the mean, is about this many rows, from at least sampleConcurrency reads.
	pilotRowCount = 8192
)

// sampleRead is one ranged read of a segment.
type sampleRead struct {
	segment int
	// rows are the ascending rows to keep; sampleIndex is the index of rows[0] in the sample.
	rows        []int
	sampleIndex int
}

// planSample selects sampleCount distinct rows of the segments. The rows of a segment are sorted by
// list, so the sample is stratified: it divides all rows into equal intervals and takes adjacent rows
// from a random offset in each.
func planSample(segmentRowCounts []int, sampleCount, rowBytes int, random *rand.Rand) []sampleRead {
	totalRowCount := 0
	for _, rowCount := range segmentRowCounts {
		totalRowCount += rowCount
	}
	intervalCount, maxGap := min(sampleCount, max(minSampleRequests, sampleCount/maxAdjacentRows)), 1
	if sampleCount*denseSampleRatio >= totalRowCount ||
		intervalCount > minSampleRequests && totalRowCount*rowBytes/intervalCount < minSparseStrideBytes {
		intervalCount, maxGap = sampleCount, math.MaxInt
	}
	var reads []sampleRead
	segmentIndex, segmentStart := 0, 0
	for interval := range intervalCount {
		// The intervals divide the sampled and the skipped rows separately, so each has room for its share.
		firstIndex, endIndex := interval*sampleCount/intervalCount, (interval+1)*sampleCount/intervalCount
		skippedCount := totalRowCount - sampleCount
		minSkipped, maxSkipped := interval*skippedCount/intervalCount, (interval+1)*skippedCount/intervalCount
		skipped := minSkipped + random.IntN(maxSkipped-minSkipped+1)
		for sampleIndex := firstIndex; sampleIndex < endIndex; sampleIndex++ {
			for sampleIndex+skipped >= segmentStart+segmentRowCounts[segmentIndex] {
				segmentStart += segmentRowCounts[segmentIndex]
				segmentIndex++
			}
			row := sampleIndex + skipped - segmentStart
			if len(reads) > 0 {
				last := &reads[len(reads)-1]
				if last.segment == segmentIndex && row-last.rows[len(last.rows)-1] <= maxGap &&
					(row-last.rows[0])*rowBytes < denseReadBytes {
					last.rows = append(last.rows, row)
					continue
				}
			}
			reads = append(reads, sampleRead{segmentIndex, []int{row}, sampleIndex})
		}
	}
	return reads
}

// sampleReader returns the vectors of one read.
type sampleReader func(read sampleRead) ([]float32, error)

// openSample plans the reads of sampleCount vectors of field, in random order. Deleted rows are sampled like live ones.
func (a *attempt) openSample(
	ctx context.Context,
	field *seguepb.Field,
	sampleCount int,
	random *rand.Rand,
) ([]sampleRead, sampleReader, error) {
	inputs, dimension := a.task.GetInputs().GetSegments(), int(field.GetDimension())
	readers, rowCounts := make([]segment.Reader, len(inputs)), make([]int, len(inputs))
	err := a.visitSegments(ctx, func(_ context.Context, index int, input *seguepb.Segment) (err error) {
		// The reader outlives the visit, so it gets the task's context.
		readers[index], err = a.openRemoteSegment(ctx, input)
		rowCounts[index] = int(input.GetRowCount())
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	reads := planSample(rowCounts, sampleCount, 4*dimension, random)
	random.Shuffle(len(reads), func(left, right int) { reads[left], reads[right] = reads[right], reads[left] })
	return reads, func(read sampleRead) ([]float32, error) {
		values, err := readers[read.segment].ReadVectorRange(field.GetId(), read.rows[0], read.rows[len(read.rows)-1]+1)
		// A ranged read has no checksum. A damaged finite value costs some recall; another would spread to a centroid.
		if err == nil &&
			slices.ContainsFunc(
				values,
				func(value float32) bool { return !(math.Abs(float64(value)) <= math.MaxFloat32) },
			) {
			err = format.NewCorruptError(
				format.KindSegment,
				"field %d has a value that is not finite near row %d",
				field.GetId(),
				read.rows[0],
			)
		}
		if err != nil {
			return nil, fmt.Errorf("segment %s: %w", inputs[read.segment].GetId(), err)
		}
		if len(values) == len(read.rows)*dimension {
			return values, nil
		}
		kept := make([]float32, 0, len(read.rows)*dimension)
		for _, row := range read.rows {
			kept = append(kept, values[(row-read.rows[0])*dimension:][:dimension]...)
		}
		return kept, nil
	}, nil
}

// loadTrainer streams a sample into a new trainer, which holds it in a quarter of its size.
func (a *attempt) loadTrainer(
	ctx context.Context,
	field *seguepb.Field,
	sampleCount int,
	config ivf.TrainConfig,
) (*ivf.Trainer, error) {
	reads, readRows, err := a.openSample(ctx, field, sampleCount, rand.New(rand.NewPCG(config.Seed, 0)))
	if err != nil {
		return nil, err
	}
	pilotParts := make([][]float32, min(len(reads), max(sampleConcurrency, pilotRowCount*len(reads)/sampleCount)))
	if err := runConcurrently(ctx, len(pilotParts), sampleConcurrency, func(_ context.Context, index int) (err error) {
		pilotParts[index], err = readRows(reads[index])
		return err
	}); err != nil {
		return nil, err
	}
	trainer, err := ivf.NewTrainer(config, sampleCount, pilotParts)
	if err != nil {
		return nil, err
	}
	return trainer, runConcurrently(
		ctx,
		len(reads),
		sampleConcurrency,
		func(ctx context.Context, index int) (err error) {
			var values []float32
			if index < len(pilotParts) {
				values, pilotParts[index] = pilotParts[index], nil
			} else if values, err = readRows(reads[index]); err != nil {
				return err
			}
			return a.threads.runJob(ctx, func() error {
				trainer.SetRows(reads[index].sampleIndex, values)
				return nil
			})
		},
	)
}

// trainCodebook runs a TrainTask. The codebook in the result is not active.
func (a *attempt) trainCodebook(ctx context.Context) (*seguepb.TaskResult, error) {
	train, inputRowCount := a.task.GetTrain(), 0
	for _, input := range a.task.GetInputs().GetSegments() {
		inputRowCount += int(input.GetRowCount())
	}
	field := schema.FindField(a.schema, train.GetFieldId())
	if !schema.IsVector(field) || field.GetMetric() == seguepb.Metric_METRIC_UNSPECIFIED {
		return nil, fmt.Errorf(
			"%w: train.field_id %d is not a vector field with a metric",
			ErrInvalidTask,
			train.GetFieldId(),
		)
	}
	if inputRowCount == 0 || train.GetCodebookId() == 0 {
		return nil, fmt.Errorf(
			"%w: the inputs have %d rows and train.codebook_id is %d, expected both to be positive",
			ErrInvalidTask,
			inputRowCount,
			train.GetCodebookId(),
		)
	}
	config := ivf.TrainConfig{
		Dimension: int(
			field.GetDimension(),
		),
		Metric:             field.GetMetric(),
		CollectionRowCount: max(int(train.GetCollectionRowCount()), 1),
		ShardCount:         len(a.task.GetCollection().GetShards()),
		Seed: a.task.GetCollection().
			GetId()<<
			32 ^ train.GetCodebookId(),
		Parallelism: cap(a.threads.slots),
		Go:          a.threads.startJob,
	}
	sampleCount := min(ivf.GetSampleRowCount(config.CollectionRowCount, config.Dimension), inputRowCount)
	trainer, err := a.loadTrainer(ctx, field, sampleCount, config)
	if err != nil {
		return nil, err
	}
	reference := &seguepb.CodebookReference{
		Id:              train.GetCodebookId(),
		FieldId:         field.GetId(),
		Metric:          config.Metric,
		TrainedRowCount: train.GetCollectionRowCount(),
	}
	var file output
	err = a.threads.runWithoutSlot(func() error {
		trained, err := trainer.Train(ctx)
		if err == nil {
			file = a.newOutput(
				fmt.Sprintf("field-%d.codebook", field.GetId()),
				format.KindCodebook,
				codebook.Version,
				codebook.Encode(trained.Codebook),
			)
			reference.File, reference.ListCount = file.reference, uint32(trained.ListCount())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &seguepb.TaskResult{Codebook: reference}, a.uploadOutputs(ctx, file)
}
