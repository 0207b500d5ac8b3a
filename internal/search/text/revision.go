package text

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// A schema has each analyzer in the form that 0.6.0 computes, since every release must load it, and compares it with a
// repeated creation. An attribute of the collection, which releases before 0.8.0 ignore, marks a field whose analyzer is
// revised in memory (journal/search/revised-analyzers.md).

// The attribute of a revised field. Its key and its values are stored: never change one.
const (
	// RevisionPrefix precedes the name of the field.
	RevisionPrefix = "milvus.analyzer."
	// CustomRevision keeps combining marks in the words of the standard tokenizer.
	CustomRevision = "custom"
	// BuiltInRevision also applies MoveStopFilter.
	BuiltInRevision = "built-in"
)

// GetAnalyzer returns the analyzer that is in effect for a stored field, which may be nil.
func GetAnalyzer(field *seguepb.Field, attributes map[string][]byte) *seguepb.Analyzer {
	if !isRevised(field, attributes) {
		return field.GetAnalyzer()
	}
	revised := &seguepb.Analyzer{Tokenizer: seguepb.Tokenizer_TOKENIZER_WORDS, Filters: field.Analyzer.GetFilters()}
	if string(attributes[RevisionPrefix+field.GetName()]) == BuiltInRevision {
		revised = MoveStopFilter(revised)
	}
	revised.Unrevised = field.GetAnalyzer()
	return revised
}

func isRevised(field *seguepb.Field, attributes map[string][]byte) bool {
	return field.GetAnalyzer() != nil && field.Analyzer.GetTokenizer() == seguepb.Tokenizer_TOKENIZER_STANDARD &&
		attributes[RevisionPrefix+field.GetName()] != nil
}

// ReviseAnalyzers returns record with the analyzers that are in effect. The result must not be stored or sent.
func ReviseAnalyzers(record *seguepb.CollectionRecord) *seguepb.CollectionRecord {
	revised := record
	for index, field := range record.GetSchema().GetFields() {
		if isRevised(field, record.GetAttributes()) {
			if revised == record {
				revised = proto.CloneOf(record)
			}
			revised.Schema.Fields[index].Analyzer = GetAnalyzer(field, record.GetAttributes())
		}
	}
	return revised
}

// MoveStopFilter returns a built-in analyzer whose stop words are in lower case, and follow its first filter, which is
// lowercase. In builtIn they are last, and so are compared as declared with the stems.
func MoveStopFilter(builtIn *seguepb.Analyzer) *seguepb.Analyzer {
	filters := slices.Clone(builtIn.GetFilters())
	last := len(filters) - 1
	if last < 1 || filters[last].GetType() != seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP {
		return builtIn
	}
	var converter Analyzer
	words := slices.Clone(filters[last].GetStopWords())
	for index, word := range words {
		words[index] = string(converter.convertToLowercase([]byte(word)))
	}
	slices.Sort(words)
	filters[last] = filters[1]
	filters[1] = &seguepb.TokenFilter{
		Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP, StopWords: slices.Compact(words),
	}
	return &seguepb.Analyzer{Tokenizer: builtIn.GetTokenizer(), Filters: filters}
}
