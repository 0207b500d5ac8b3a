package milvusapi

import (
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

// A new field has the analyzer of decodeAnalyzer, and the attribute that text.GetAnalyzer reads. 0.7.0 stored a built-in
// analyzer as text.MoveStopFilter returns it, so a repeated creation or addition also accepts that form.

// reviseCreation adds the attributes of its analyzers to creation. It returns the creation that 0.7.0 has stored.
func reviseCreation(
	creation *seguepb.CreateCollectionRequest, request *milvuspb.CreateCollectionRequest,
) *seguepb.CreateCollectionRequest {
	reordered, source := proto.CloneOf(creation), &schemapb.CollectionSchema{}
	_ = proto.Unmarshal(request.GetSchema(), source) // decodeCreation has decoded it.
	for _, sent := range source.GetFields() {
		if field := schema.FindFieldByName(reordered.GetSchema(), sent.GetName()); field.GetAnalyzer() != nil {
			addRevision(creation.GetAttributes(), field, sent)
			field.Analyzer = reorderAnalyzer(field.GetAnalyzer(), sent)
		}
	}
	return reordered
}

// reviseAddedField adds the attribute of a new field's analyzer. An existing field keeps its terms, and decoded gets its
// form, so that its addition can be repeated.
func reviseAddedField(
	attributes map[string][]byte, collection *Collection, decoded *seguepb.Field, sent *schemapb.FieldSchema,
) {
	switch existing := schema.FindFieldByName(getSchema(collection), decoded.GetName()); {
	case decoded.GetAnalyzer() == nil:
	case existing == nil:
		addRevision(attributes, decoded, sent)
	case proto.Equal(existing.GetAnalyzer(), reorderAnalyzer(decoded.GetAnalyzer(), sent)):
		decoded.Analyzer = existing.GetAnalyzer()
	}
}

func addRevision(attributes map[string][]byte, decoded *seguepb.Field, sent *schemapb.FieldSchema) {
	switch key := text.RevisionPrefix + decoded.GetName(); {
	case hasBuiltInAnalyzer(sent):
		attributes[key] = []byte(text.BuiltInRevision)
	case decoded.GetAnalyzer().GetTokenizer() == seguepb.Tokenizer_TOKENIZER_STANDARD:
		attributes[key] = []byte(text.CustomRevision)
	}
}

func reorderAnalyzer(decoded *seguepb.Analyzer, sent *schemapb.FieldSchema) *seguepb.Analyzer {
	if hasBuiltInAnalyzer(sent) {
		return text.MoveStopFilter(decoded)
	}
	return decoded
}

func hasBuiltInAnalyzer(sent *schemapb.FieldSchema) bool {
	return !gjson.Get(toMap(sent.GetTypeParams())["analyzer_params"], "tokenizer").Exists()
}
