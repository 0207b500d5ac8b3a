package filter

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// BenchmarkBuildIndex reports the time per row for a column of each kind.
func BenchmarkBuildIndex(b *testing.B) {
	const rowCount = 1_000_000
	random := rand.New(rand.NewPCG(1, 2))
	labels, prices, flags := column.Column{}, column.Column{Width: 8}, column.Column{Width: 1}
	for range rowCount {
		labels.Append(fmt.Append(nil, "brand-", random.IntN(2000)))
		prices.AppendFloat64(1000 * random.Float64())
		flags.AppendBool(random.IntN(7) > 0)
	}
	runCase := func(name string, source reference, values column.Column) {
		b.Run(name, func(b *testing.B) {
			table := Table{Columns: column.Batch{values}, Indexes: &Indexes{}}
			for b.Loop() {
				table.BuildIndex(IndexTarget{&source}, nil)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
		})
	}
	runCase("string", reference{dataType: schema.TypeString}, labels)
	runCase("float", reference{dataType: schema.TypeFloat}, prices)
	runCase("bool", reference{dataType: schema.TypeBool}, flags)
}
