package text

import (
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

// The memory for each distinct term, each posting and each row, with the spare capacity of their containers.
const (
	growingTermBytes, growingPostingBytes = 128, 12
	buildTermBytes, buildPostingBytes     = 112, 17
	rowBytes                              = 12
)

// estimateCounts reads a sixteenth of values. A column has at most about termCount distinct terms: the rest of it is
// taken to add terms at the rate at which the sample has terms that occur once (Good-Turing), and that rate only falls.
func estimateCounts(
	analyzer *seguepb.Analyzer, values *column.Column, checkpoint *preempt.Checkpoint,
) (termCount, postingCount int) {
	const strideRows = 16
	x, reader := newIndex(analyzer, 1)
	random := rand.New(rand.NewPCG(1, 1))
	var postings []termPosting
	var isRepeated []bool
	sampleBytes, repeatedCount := 0, 0
	for firstRow := 0; firstRow < values.Len(); firstRow += strideRows {
		value := values.Bytes(firstRow + random.IntN(min(strideRows, values.Len()-firstRow)))
		if checkpoint.ShouldStop(byteTime * time.Duration(1+len(value))) {
			break
		}
		postings = reader.readRow(postings, x, value)
		for _, posting := range postings {
			if int(posting.termID) < len(isRepeated) && !isRepeated[posting.termID] {
				isRepeated[posting.termID], repeatedCount = true, repeatedCount+1
			}
		}
		isRepeated = append(isRepeated, make([]bool, len(x.termIDs)-len(isRepeated))...)
		sampleBytes, postingCount = sampleBytes+len(value), postingCount+len(postings)
	}
	if sampleBytes == 0 {
		// A distinct term and a separator take about 3 bytes or more.
		return values.CountValueBytes() / 3, values.CountValueBytes() / 3
	}
	scale := float64(values.CountValueBytes()) / float64(sampleBytes)
	return repeatedCount + int(scale*float64(len(isRepeated)-repeatedCount)), int(scale * float64(postingCount))
}

// EstimateBuildBytes returns about the most memory that BuildIndex takes at a time.
func EstimateBuildBytes(analyzer *seguepb.Analyzer, values *column.Column, checkpoint *preempt.Checkpoint) int {
	termCount, postingCount := estimateCounts(analyzer, values, checkpoint)
	return termCount*buildTermBytes + postingCount*buildPostingBytes + values.Len()*rowBytes
}

// EstimateGrowthBytes returns about the most that the rows of values add to CountGrownBytes.
func EstimateGrowthBytes(analyzer *seguepb.Analyzer, values *column.Column) int {
	termCount, postingCount := estimateCounts(analyzer, values, nil)
	return termCount*growingTermBytes + postingCount*growingPostingBytes + values.Len()*rowBytes
}
