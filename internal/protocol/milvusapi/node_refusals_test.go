package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// The Node SDK sends the same request for [5, 19] and for [5, 19.99].
func TestKnownBugNodeDeleteWithAListOfIntegersOnADynamicFieldIsAccepted(t *testing.T) {
	backend := newKeyBackend(t)
	_, err := NewServer(backend).Delete(newNodeContext(t), &milvuspb.DeleteRequest{
		CollectionName:     backend.collection.GetName(),
		Expr:               "cost in {list}",
		ExprTemplateValues: makeIntegerTemplate(5, 19),
	})
	knownbug.ExpectFailure(t, "BUG-644", err)
}

// The Node SDK sends every JSON default without data, including null.
func TestKnownBugNullDefaultOfANullableJSONFieldIsAccepted(t *testing.T) {
	source := makeSchema()
	source.Fields[5].Nullable, source.Fields[5].DefaultValue = true, &schemapb.ValueField{}
	_, err := decodeSchema(source)
	knownbug.ExpectFailure(t, "BUG-644", err)
}
