package milvusapi

import (
	"context"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

type textBackend struct{ *memoryBackend }

func (textBackend) RequireGeneration(context.Context, uint32) error { return nil }

func makeTextField(name, analyzerParameters string) *schemapb.FieldSchema {
	return &schemapb.FieldSchema{Name: name, DataType: schemapb.DataType_VarChar, Nullable: true, TypeParams: makePairs(
		"max_length", "100", "enable_analyzer", "true", "enable_match", "true", "analyzer_params", analyzerParameters)}
}

func formatTerms(analyzer *seguepb.Analyzer) string {
	var terms []string
	for term := range text.NewAnalyzer(analyzer).ListTerms([]byte("The willing company: free shoes")) {
		terms = append(terms, string(term))
	}
	return strings.Join(terms, " ")
}

func TestOnlyNewFieldsRemoveStopWordsBeforeTheStemmer(t *testing.T) {
	for parameters, expected := range map[string]struct{ stored, current string }{
		`{"type": "english", "stop_words": ["Free", "shoes", "company"]}`: {"compani free shoe", "will"},
		`{"stop_words": ["Free"]}`:                                        {"the willing company free shoes", "the willing company shoes"},
		`{"tokenizer": "standard", "filter": ["lowercase", {"type": "stemmer", "language": "english"},
			{"type": "stop", "stop_words": ["shoe"]}]}`: {"the will compani free", "the will compani free"},
	} {
		for missing, terms := range map[feature.Set]string{feature.StopWordOrder: expected.stored, 0: expected.current} {
			source, backend := makeSchema(), textBackend{&memoryBackend{missingProxyFeatures: missing}}
			source.Fields = append(source.Fields, makeTextField("title", parameters))
			server := NewServer(backend)
			selectAddedTerms := func(name string) string {
				sent := makeTextField(name, parameters)
				field, err := decodeAddedField(sent)
				require.NoError(t, err)
				return formatTerms(server.selectAddedAnalyzer(backend.collection, field, sent))
			}
			_, err := server.CreateCollection(t.Context(), makeCreation(t, source))
			require.NoError(t, err)
			require.Equal(
				t,
				terms,
				formatTerms(schema.FindFieldByName(getSchema(backend.collection), "title").GetAnalyzer()),
			)
			require.Equal(t, terms, selectAddedTerms("summary"))

			backend.missingProxyFeatures ^= feature.StopWordOrder
			_, err = server.CreateCollection(t.Context(), makeCreation(t, source))
			require.NoError(t, err, "a repeated creation after an upgrade, or during a rollback")
			require.Equal(t, terms, selectAddedTerms("title"))
		}
	}
}
