package milvusapi

import (
	"context"
	"fmt"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// concurrentAdditionBackend applies the first addition without its attributes, as the concurrent call of an earlier
// release, before it checks the revision as a coordinator does.
type concurrentAdditionBackend struct{ textBackend }

func (b concurrentAdditionBackend) AlterCollection(ctx context.Context, request *seguepb.AlterCollectionRequest) error {
	if record := b.collection.GetCollection(); record.GetHeader() == nil {
		record.Header = &seguepb.RecordHeader{Revision: 1}
		if err := schema.ApplyChange(record, request.GetSchemaChange(), 1); err != nil {
			return err
		}
	}
	headers, _ := metadata.FromOutgoingContext(ctx)
	if !precondition.AcceptsValue(metadata.NewIncomingContext(ctx, headers), precondition.RecordRevisionKey, "1") {
		return ErrConcurrentChange
	}
	return b.textBackend.AlterCollection(ctx, request)
}

func TestFieldThatAnEarlierReleaseAddsConcurrentlyKeepsItsTerms(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	server := NewServer(concurrentAdditionBackend{textBackend{memory}})
	_, err := server.AddCollectionField(t.Context(), &milvuspb.AddCollectionFieldRequest{
		CollectionName: testCollectionName, Schema: encodeMessage(t, makeTextField("title", "{}")),
	})
	require.NoError(t, err)
	require.NotContains(t, memory.collection.GetCollection().GetAttributes(), text.RevisionPrefix+"title")
}

func TestRefusedDeleteDoesNotAdmitTheResendOfOneWithOtherMarks(t *testing.T) {
	server, backend := newRowServer(t, false)
	record := backend.collection.GetCollection()
	record.Schema.Fields = append(record.Schema.Fields, &seguepb.Field{
		Id:          200,
		Name:        "title",
		Type:        schema.TypeString,
		Nullable:    true,
		EnableMatch: true,
		Analyzer:    &seguepb.Analyzer{},
	})
	record.Attributes[text.RevisionPrefix+"title"] = []byte(text.CustomRevision)
	// The response of the first attempt is lost, and then a row comes to match.
	require.NoError(t, startSDK(t, server, "grpc-java").deleteRows(`TEXT_MATCH(title, "ไม้")`))
	require.NoError(t, startSDK(t, server, "grpc-java").upsertRow(1))
	successor := dialSDK(t, server, "grpc-java")
	for _, word := range []string{"ไม่", "ไม้"} {
		err := successor.deleteRows(fmt.Sprintf(`TEXT_MATCH(title, "%s")`, word))
		require.Equal(t, codes.DeadlineExceeded, status.Code(err), word)
	}
	require.NoError(t, backend.checkSingleRow())
}

func TestFilterHashDistinguishesMarksAndSurvivesAnAddedField(t *testing.T) {
	source := makeSchema()
	source.EnableDynamicField = true
	source.Fields = append(source.Fields, makeTextField("title", "{}"))
	backend := textBackend{&memoryBackend{}}
	server := NewServer(backend)
	_, err := server.CreateCollection(t.Context(), makeCreation(t, source))
	require.NoError(t, err)
	selectRows := func(word string) deleteSelection {
		request := &milvuspb.DeleteRequest{Expr: fmt.Sprintf(`TEXT_MATCH(title, "%s") and discount > 1`, word)}
		expression, err := parseFilter(nil, backend.collection, request.GetExpr(), nil)
		require.NoError(t, err)
		selection, err := newDeleteSelection(t.Context(), backend.collection, request, expression)
		require.NoError(t, err)
		return selection
	}
	first, other := selectRows("ไม้"), selectRows("ไม่")
	require.True(t, proto.Equal(first.sentFilter, other.sentFilter))
	require.NotEqual(t, first.filterHash, other.filterHash)

	discount := &schemapb.FieldSchema{Name: "discount", DataType: schemapb.DataType_Int64, Nullable: true}
	_, err = server.AddCollectionField(t.Context(),
		&milvuspb.AddCollectionFieldRequest{CollectionName: testCollectionName, Schema: encodeMessage(t, discount)})
	require.NoError(t, err)
	resend := selectRows("ไม้")
	require.False(t, proto.Equal(first.filter, resend.filter))
	require.True(t, proto.Equal(first.sentFilter, resend.sentFilter))
	require.Equal(t, first.filterHash, resend.filterHash)
}

func TestDeleteWithALongNumberHasTheIdentityOfItsRoundedForm(t *testing.T) {
	source := makeSchema()
	source.EnableDynamicField = true
	_, backend := newTestServer(t, source)
	selectRows := func(amount string) deleteSelection {
		request := &milvuspb.DeleteRequest{Expr: "id > 1 and amount != " + amount}
		expression, err := parseFilter(nil, backend.collection, request.GetExpr(), nil)
		require.NoError(t, err)
		selection, err := newDeleteSelection(t.Context(), backend.collection, request, expression)
		require.NoError(t, err)
		return selection
	}
	long, rounded := selectRows("0.10000000000000000001"), selectRows("0.1")
	require.False(t, proto.Equal(rounded.filter, long.filter))
	require.True(t, proto.Equal(rounded.filter, long.sentFilter))
	require.NotEqual(t, rounded.filterHash, long.filterHash)
}
