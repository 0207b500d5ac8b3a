package milvusapi

import (
	"context"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/text"
)

type textBackend struct{ *memoryBackend }

func (textBackend) RequireGeneration(context.Context, uint32) error { return nil }

func (b textBackend) AlterCollection(ctx context.Context, request *seguepb.AlterCollectionRequest) error {
	if err := schema.ApplyChange(b.collection.GetCollection(), request.GetSchemaChange(), 1); err != nil {
		return err
	}
	return b.memoryBackend.AlterCollection(ctx, request)
}

func makeTextField(name, analyzerParameters string) *schemapb.FieldSchema {
	return &schemapb.FieldSchema{Name: name, DataType: schemapb.DataType_VarChar, Nullable: true, TypeParams: makePairs(
		"max_length", "100", "enable_analyzer", "true", "enable_match", "true", "analyzer_params", analyzerParameters)}
}

// defineTextFields creates a collection with the field title, and adds the field summary. Both calls can be repeated.
func defineTextFields(t *testing.T, backend textBackend, analyzerParameters string) {
	server, source := NewServer(backend), makeSchema()
	source.Fields = append(source.Fields, makeTextField("title", analyzerParameters))
	creation := makeCreation(t, source)
	added, err := proto.Marshal(makeTextField("summary", analyzerParameters))
	require.NoError(t, err)
	if backend.collection != nil {
		source.Fields = append(source.Fields, makeTextField("summary", analyzerParameters))
		creation = makeCreation(t, source)
	}
	_, err = server.CreateCollection(t.Context(), creation)
	require.NoError(t, err)
	_, err = server.AddCollectionField(t.Context(),
		&milvuspb.AddCollectionFieldRequest{CollectionName: creation.GetCollectionName(), Schema: added})
	require.NoError(t, err)
}

func requireTerms(t *testing.T, collection *Collection, expected string) {
	for _, name := range []string{"title", "summary"} {
		analyzer := schema.FindFieldByName(text.ReviseAnalyzers(collection.GetCollection()).GetSchema(), name).
			GetAnalyzer()
		var terms []string
		for term := range text.NewAnalyzer(analyzer).ListTerms([]byte("The willing company: free shoes स्कूल")) {
			terms = append(terms, string(term))
		}
		require.Equal(t, expected, strings.Join(terms, " "), name)
	}
}

func TestOnlyNewFieldsHaveRevisedAnalyzers(t *testing.T) {
	for parameters, expected := range map[string]struct{ ofRelease6, ofRelease7, current string }{
		`{"type": "english", "stop_words": ["Free", "shoes", "company"]}`: {
			"compani free shoe स कूल", "will स कूल", "will स्कूल",
		},
		`{"stop_words": ["Free"]}`: {
			"the willing company free shoes स कूल", "the willing company shoes स कूल", "the willing company shoes स्कूल",
		},
		`{"tokenizer": "standard", "filter": ["lowercase", {"type": "stemmer", "language": "english"},
			{"type": "stop", "stop_words": ["shoe"]}]}`: {
			"the will compani free स कूल", "the will compani free स कूल", "the will compani free स्कूल",
		},
	} {
		backend := textBackend{&memoryBackend{}}
		for range 2 {
			defineTextFields(t, backend, parameters)
			requireTerms(t, backend.collection, expected.current)
		}

		// 0.6.0 compares a repeated creation with the result of decodeAnalyzer.
		decoded, err := decodeAnalyzer(parameters)
		require.NoError(t, err)
		var fields []*seguepb.Field
		for _, name := range []string{"title", "summary"} {
			field := schema.FindFieldByName(getSchema(backend.collection), name)
			require.True(t, proto.Equal(decoded, field.GetAnalyzer()), "%s has %v", name, field.GetAnalyzer())
			delete(backend.collection.Collection.Attributes, text.RevisionPrefix+name)
			fields = append(fields, field)
		}
		defineTextFields(t, backend, parameters)
		requireTerms(t, backend.collection, expected.ofRelease6)

		for _, field := range fields {
			field.Analyzer = reorderAnalyzer(decoded, makeTextField("", parameters))
		}
		defineTextFields(t, backend, parameters)
		requireTerms(t, backend.collection, expected.ofRelease7)
	}
}

func TestDeleteHasTheIdentityThatAnEarlierReleaseComputes(t *testing.T) {
	backend := textBackend{&memoryBackend{}}
	defineTextFields(t, backend, `{"type": "english"}`)
	request := &milvuspb.DeleteRequest{Expr: `TEXT_MATCH(title, "willing स्कूल")`}
	expression, err := parseFilter(nil, backend.collection, request.GetExpr(), nil)
	require.NoError(t, err)
	earlier, err := filter.Parse(getSchema(backend.collection), request.GetExpr(), nil)
	require.NoError(t, err)
	require.False(t, proto.Equal(earlier, expression))

	selection, err := newDeleteSelection(t.Context(), backend.collection, request, expression)
	require.NoError(t, err)
	require.True(t, proto.Equal(expression, selection.filter))
	require.True(t, proto.Equal(earlier, selection.sentFilter), selection.sentFilter)
}
