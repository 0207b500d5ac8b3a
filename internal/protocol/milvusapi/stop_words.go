package milvusapi

import (
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

// The built-in analyzers of decodeAnalyzer compare the stop words as declared with the stems, like the fields that 0.6.0
// has stored. A new field compares them in lower case with the words, once no proxy would take it for another field.

// selectStopWordOrder returns the creation to store, and the other one that an existing collection may equal.
func (s *Server) selectStopWordOrder(
	decoded *seguepb.CreateCollectionRequest, request *milvuspb.CreateCollectionRequest,
) (selected, other *seguepb.CreateCollectionRequest) {
	reordered, source := proto.CloneOf(decoded), &schemapb.CollectionSchema{}
	_ = proto.Unmarshal(request.GetSchema(), source) // decodeCreation has decoded it.
	for _, sent := range source.GetFields() {
		moveStopFilter(schema.FindFieldByName(reordered.GetSchema(), sent.GetName()).GetAnalyzer(), sent)
	}
	if s.hasStopWordOrder() {
		return reordered, decoded
	}
	return decoded, reordered
}

// selectAddedAnalyzer returns the analyzer to store for decoded. That of an existing field stays, so that its addition
// can be repeated.
func (s *Server) selectAddedAnalyzer(
	collection *Collection, decoded *seguepb.Field, sent *schemapb.FieldSchema,
) *seguepb.Analyzer {
	reordered := proto.CloneOf(decoded.GetAnalyzer())
	moveStopFilter(reordered, sent)
	existing := schema.FindFieldByName(getSchema(collection), decoded.GetName())
	if existing == nil && s.hasStopWordOrder() || proto.Equal(existing.GetAnalyzer(), reordered) {
		return reordered
	}
	return decoded.GetAnalyzer()
}

func (s *Server) hasStopWordOrder() bool {
	return feature.Set(s.backend.GetRouting().GetProxyFeatures()).Contains(feature.StopWordOrder)
}

// moveStopFilter puts the stop filter of a built-in analyzer directly after its first filter, which is lowercase.
// analyzer may be nil.
func moveStopFilter(analyzer *seguepb.Analyzer, sent *schemapb.FieldSchema) {
	if analyzer == nil || gjson.Get(toMap(sent.GetTypeParams())["analyzer_params"], "tokenizer").Exists() {
		return
	}
	filters := analyzer.GetFilters()
	stop := filters[len(filters)-1]
	if stop.GetType() != filterStop {
		return
	}
	lowercase := text.NewAnalyzer(
		&seguepb.Analyzer{Tokenizer: seguepb.Tokenizer_TOKENIZER_WHITESPACE, Filters: filters[:1]},
	)
	for index, word := range stop.GetStopWords() {
		if terms := lowercase.CountTerms([]byte(word)).GetTerms(); len(terms) == 1 {
			stop.StopWords[index] = string(terms[0])
		}
	}
	slices.Sort(stop.StopWords)
	stop.StopWords = slices.Compact(stop.StopWords)
	filters[1], filters[len(filters)-1] = stop, filters[1]
}
