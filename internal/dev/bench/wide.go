package bench

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

const (
	textField = "text"
	textBytes = 500
	// One in wideUnlikeStride queries is from clusters that have no rows.
	wideUnlikeStride = 3
)

// wideWorkload implements WideWorkload. A product has only its key, which determines the text.
type wideWorkload struct {
	rangeWorkload
	unlikeQueries dataset.Source
}

// formatText returns the key, a space and pseudorandom letters.
func formatText(key int64) string {
	text := append(strconv.AppendInt(make([]byte, 0, textBytes+8), key, 10), ' ')
	for hash := uint64(key); len(text) < textBytes; {
		hash = dataset.Hash(hash + 1)
		for shift := 0; shift < 64; shift += 8 {
			text = append(text, 'a'+byte(hash>>shift)%26)
		}
	}
	return string(text[:textBytes])
}

func (wideWorkload) listFields() []*schemapb.FieldSchema {
	return []*schemapb.FieldSchema{{
		Name: textField, DataType: schemapb.DataType_VarChar,
		TypeParams: []*commonpb.KeyValuePair{{Key: "max_length", Value: strconv.Itoa(textBytes)}},
	}}
}

func (wideWorkload) describeProduct(key, _ int64, _ []float32) product { return product{key: key} }

func (wideWorkload) buildColumns(products []product) []*schemapb.FieldData {
	texts := make([]string, len(products))
	for row := range products {
		texts[row] = formatText(products[row].key)
	}
	return []*schemapb.FieldData{milvusrequest.NewStringColumn(textField, texts)}
}

// decodeProducts gives a text that belongs to no key the key -1, which the checker reports.
func (wideWorkload) decodeProducts(columns []*schemapb.FieldData, rowCount int) ([]product, error) {
	texts := findScalars(columns, textField).GetStringData().GetData()
	if len(texts) != rowCount {
		return nil, fmt.Errorf("%w: %d texts for %d rows", errMalformedResponse, len(texts), rowCount)
	}
	products := make([]product, rowCount)
	for row, text := range texts {
		keyText, _, _ := strings.Cut(text, " ")
		key, err := strconv.ParseInt(keyText, 10, 64)
		if err != nil || text != formatText(key) {
			key = -1
		}
		products[row].key = key
	}
	return products, nil
}

func (w wideWorkload) drawSearch(random *rand.Rand, query []float32, isFiltered bool) searchPlan {
	if random.IntN(wideUnlikeStride) == 0 {
		w.unlikeQueries.FillQuery(random.Uint64(), dataset.Anywhere, query)
	}
	plan := w.rangeWorkload.drawSearch(random, query, isFiltered)
	plan.outputFields = []string{textField}
	return plan
}
