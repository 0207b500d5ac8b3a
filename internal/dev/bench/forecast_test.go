package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/ops/admin"
)

func TestForecastIsComparedWithOnlyTheConversionStage(t *testing.T) {
	newSample := func(stage string, storedMiB, memoryMiB uint64) Sample {
		return Sample{
			Stage: stage, BytesByFormat: map[uint32]uint64{2: storedMiB << 20},
			memoryBytesByNode: map[string]uint64{"query-1": memoryMiB << 20},
		}
	}
	result := &Result{Converted: true, ConversionSeconds: 50, Timeline: []Sample{
		newSample(stageRehearsal, 0, 900), newSample(stageConversion, 10, 300),
		newSample(stageConversion, 70, 200), newSample(stageTail, 80, 800),
	}}
	rehearsal := admin.RehearsalReport{
		Generation: 2, ForecastSeconds: 40, ForecastBytes: 60 << 20,
		Nodes: []admin.NodeForecastReport{{ID: "query-1", PeakMemoryBytes: 250 << 20}},
	}
	assert.Equal(t, []ForecastResult{{"seconds", 40, 50}, {"stored MiB", 60, 70}, {"query-1 MiB", 250, 300}},
		compareForecast(rehearsal, result))
	assert.Empty(t, compareForecast(admin.RehearsalReport{}, result))
}
