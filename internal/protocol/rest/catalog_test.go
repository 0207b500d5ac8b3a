package rest

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// changingBackend fails the alteration that follows successCount others, and calls moveName before a write's lookup.
type changingBackend struct {
	memoryBackend
	successCount int
	alterError   error
	moveName     func(*seguepb.CollectionRecord)
}

func (b *changingBackend) AlterCollection(context.Context, *seguepb.AlterCollectionRequest) error {
	if b.successCount--; b.successCount >= 0 {
		return nil
	}
	return b.alterError
}

func (b *changingBackend) FindCachedCollection(ctx context.Context, name string) (*milvusapi.Collection, error) {
	b.moveName(b.collection.GetCollection())
	return b.FindCollection(ctx, name)
}

func newChangingFixture(backend *changingBackend) fixture {
	handler := NewHandler(milvusapi.NewServer(backend), milvusapi.NewMemoryBudget(1<<20), nil)
	return fixture{&backend.memoryBackend, handler}
}

func TestCallWithAnEffectDoesNotReturnStatus503(t *testing.T) {
	const indexes = `{"collectionName":"c","indexParams":[{"fieldName":"vector"},{"fieldName":"id"}]`
	unconfirmed := errors.Join(milvusapi.ErrUnavailable, milvusapi.ErrChangeUnconfirmed)
	for _, test := range []struct {
		path, body     string
		successCount   int
		alterError     error
		expectedStatus int
	}{
		{"collections/create", indexes + `,"dimension":2}`, 0, milvusapi.ErrUnavailable, http.StatusOK},
		{"collections/create", indexes + `,"dimension":2}`, 2, milvusapi.ErrUnavailable, http.StatusOK},
		{"indexes/create", indexes + "}", 0, milvusapi.ErrUnavailable, http.StatusServiceUnavailable},
		{"indexes/create", indexes + "}", 1, milvusapi.ErrUnavailable, http.StatusOK},
		{"collections/release", `{"collectionName":"c"}`, 0, unconfirmed, http.StatusOK},
	} {
		f := newChangingFixture(&changingBackend{successCount: test.successCount, alterError: test.alterError})
		if test.path != "collections/create" {
			f.sendText("collections/create", creationBody)
		}
		response := f.sendRequest(test.path, strings.NewReader(test.body))
		require.Equal(t, test.expectedStatus, response.Code, test)
		require.Equal(t, response.Code == http.StatusOK, strings.Contains(response.Body.String(), `"code":10001`), test)
	}
}

func TestPropertyCallRefusesTheMemberOfItsOpposite(t *testing.T) {
	f := newChangingFixture(&changingBackend{})
	f.sendText("collections/create", creationBody)
	const alteration, drop = `{"collectionName":"c","properties":{"a":1}}`, `{"collectionName":"c","propertyKeys":["a"]}`
	require.Contains(t, f.sendText("collections/drop_properties", alteration), `the parameter \"properties\"`)
	require.Contains(t, f.sendText("collections/alter_properties", drop), `the parameter \"propertyKeys\"`)
	require.Contains(t, f.sendText("collections/alter_properties", alteration), `"code":0`)
	require.Contains(t, f.sendText("collections/drop_properties", drop), `"code":0`)
}

func TestEmptyMembersAndTheDefaultsOfTheNodeSDKAreAccepted(t *testing.T) {
	for _, test := range []struct{ nextMember, added, expected string }{
		{`"schema"`, `"metricType":"COSINE","primaryFieldName":"id","vectorFieldName":"vector"`, `"code":0`},
		{`"schema"`, `"a":null,"b":"","c":{ }`, `"code":0`},
		{`"fields"`, `"functions":[]`, `"code":0`},
		{`"isPrimary"`, `"isFunctionOutput":false`, `"code":0`},
		{`"fields"`, `"functions":[{}]`, `function type \"\"`},
		{`"isPrimary"`, `"isFunctionOutput":true`, `the parameter \"isFunctionOutput\"`},
		{`"schema"`, `"a":0`, `the parameter \"a\"`},
	} {
		body := strings.Replace(creationBody, test.nextMember, test.added+","+test.nextMember, 1)
		require.Contains(t, newChangingFixture(&changingBackend{}).sendText("collections/create", body), test.expected)
	}
}

func TestWriteFollowsANameThatMovesWhileItsRowsAreDecoded(t *testing.T) {
	for _, fieldName := range []string{"stock", "count"} {
		f := newChangingFixture(&changingBackend{moveName: func(record *seguepb.CollectionRecord) {
			record.Id, record.Schema.Fields[2].Name = 2, fieldName
		}})
		f.sendText("collections/create", creationBody)
		body := `{"collectionName":"c","data":[{"id":1,"vector":[1,2],"` + fieldName + `":3}]}`
		require.Contains(t, f.sendText("entities/upsert", body), `"code":0`)
		require.EqualValues(t, schema.FirstFieldID+2, f.rows[2].FieldID)
		require.EqualValues(t, 3, f.rows[2].Int64(0))
	}
}

func TestCreationAppliesOrRefusesEachMember(t *testing.T) {
	for member, expected := range map[string]string{
		`"params":{"shardNum":4}`:              `the parameter \"shardNum\" in params`,
		`"params":{"shardsNum":-4}`:            "shards_num is -4",
		`"params":{"enableDynamicField":"no"}`: "expected true or false",
		`"enableDynamicField":false`:           "set it in schema or params",
		`"Dimension":3`:                        "occurs twice",
		`"params":{"enableDynamicField":"False","mmap.enabled":true,"other":null}`: `"code":0`,
		`"schema":{"enableDynamicField":false}`:                                    `"code":0`,
	} {
		f := newChangingFixture(&changingBackend{})
		require.Contains(
			t,
			f.sendText("collections/create", `{"collectionName":"c","dimension":2,`+member+"}"),
			expected,
		)
		require.Nil(t, schema.FindDynamicField(f.collection.GetCollection().GetSchema()), member)
	}
}

func TestAliasOfAnotherCollectionIsNotDropped(t *testing.T) {
	f := newChangingFixture(&changingBackend{})
	f.collection = &milvusapi.Collection{Name: "green", Alias: "c"}
	require.Contains(t, f.sendText("aliases/drop", `{"aliasName":"c","collectionName":"blue"}`), `names \"green\"`)
	require.Contains(t, f.sendText("aliases/drop", `{"aliasName":"c","collectionName":"green"}`), `"code":0`)
}

// shopBackend has the database shop, and its collection under any name.
type shopBackend struct{ changingBackend }

func (*shopBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{Databases: map[string]*seguepb.Database{"shop": {}}}
}

func (*shopBackend) FindCollection(_ context.Context, name string) (*milvusapi.Collection, error) {
	return &milvusapi.Collection{Name: "shop.green", Database: "shop", Alias: name}, nil
}

func TestAliasInADatabaseIsDroppedWithTheNameOfItsCollection(t *testing.T) {
	f := fixture{handler: NewHandler(milvusapi.NewServer(&shopBackend{}), milvusapi.NewMemoryBudget(1<<20), nil)}
	require.Contains(t, f.sendText("aliases/drop", `{"dbName":"shop","aliasName":"c","collectionName":"blue"}`), "1100")
	require.Contains(
		t,
		f.sendText("aliases/drop", `{"dbName":"shop","aliasName":"c","collectionName":"green"}`),
		`"code":0`,
	)
}

func (*changingBackend) SetAlias(context.Context, *seguepb.SetAliasRequest) error { return nil }

func TestCallWithAnEffectDoesNotReturnCode1100(t *testing.T) {
	const indexes = `{"collectionName":"c","indexParams":[{"fieldName":"vector"},{"fieldName":"id"}]`
	for successCount := range 3 {
		f := newChangingFixture(&changingBackend{successCount: successCount, alterError: milvusapi.ErrInvalid})
		require.Contains(t, f.sendText("collections/create", indexes+`,"dimension":2}`), `"code":10001`)
	}
	for successCount, expected := range []string{`"code":1100`, `"code":10001`} {
		f := newChangingFixture(&changingBackend{successCount: successCount, alterError: milvusapi.ErrInvalid})
		f.sendText("collections/create", creationBody)
		require.Contains(t, f.sendText("indexes/create", indexes+"}"), expected)
	}
}
