package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

func requireRecordVersion(t *testing.T, kind format.Kind, record Record, expected format.Version) {
	t.Helper()
	data, err := EncodeRecord(kind, record)
	require.NoError(t, err)
	header, err := format.ParseHeader(data)
	require.NoError(t, err)
	require.Equal(t, expected, header.Version, "%s: %v", kind, record)
	decoded, err := DecodeRecord(kind, data)
	require.NoError(t, err)
	require.True(t, proto.Equal(record, decoded))
}

func TestOnlyRecordsThatUseGeneration3HaveVersion2(t *testing.T) {
	for _, testCase := range []struct {
		field    *seguepb.Field
		expected format.Version
	}{
		{&seguepb.Field{Type: schema.TypeVector}, 1},
		{&seguepb.Field{Type: schema.TypeSparse}, 2},
		{&seguepb.Field{Type: schema.TypeString, Analyzer: &seguepb.Analyzer{}}, 2},
	} {
		collection := &seguepb.CollectionRecord{Schema: &seguepb.Schema{
			Fields: []*seguepb.Field{{Type: schema.TypeInt64, PrimaryKey: true}, testCase.field},
		}}
		requireRecordVersion(t, format.KindCollection, collection, testCase.expected)
		requireRecordVersion(t, format.KindDirectory, &seguepb.Directory{
			Snapshots: map[string]*seguepb.Snapshot{"empty": {}, "nightly": {Collection: collection}},
		}, testCase.expected)
		requireRecordVersion(t, format.KindNameHistory, &seguepb.NameHistory{
			Releases: []*seguepb.NameRelease{{Name: "items", Collection: collection}},
		}, testCase.expected)
	}
}

func TestRecordsThatNameADatabaseHaveVersion2(t *testing.T) {
	requireRecordVersion(t, format.KindDirectory, &seguepb.Directory{
		Databases: map[string]*seguepb.Database{"shop": {Id: 2}}, LastDatabaseId: 2,
	}, 2)
	for database, expected := range map[string]format.Version{"": 1, "shop": 2, "*": 2} {
		role := &seguepb.Role{Grants: []*seguepb.Grant{{Privilege: "Search", Collection: "*", Database: database}}}
		record := &seguepb.AccessRecord{Roles: map[string]*seguepb.Role{"reader": role}}
		requireRecordVersion(t, format.KindAccess, record, expected)
	}
}
