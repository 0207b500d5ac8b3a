package milvusapi

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// handledFields has the request fields that are applied or refused, by call. Every call checks its database.
var handledFields = map[string]string{
	"CreateCollection":            "collection_name schema shards_num consistency_level properties",
	"DropCollection":              "collection_name",
	"HasCollection":               "collection_name time_stamp",
	"DescribeCollection":          "collection_name collectionID time_stamp",
	"ShowCollections":             "time_stamp type collection_names",
	"AlterCollection":             "collection_name collectionID properties delete_keys",
	"RenameCollection":            "oldName newName newDBName",
	"GetCollectionStatistics":     "collection_name",
	"LoadCollection":              "collection_name replica_number resource_groups",
	"ReleaseCollection":           "collection_name",
	"GetLoadingProgress":          "collection_name partition_names",
	"GetLoadState":                "collection_name partition_names",
	"HasPartition":                "collection_name partition_name",
	"ShowPartitions":              "collection_name collectionID partition_names",
	"CreatePartition":             "collection_name partition_name",
	"DropPartition":               "collection_name partition_name",
	"GetPartitionStatistics":      "collection_name partition_name",
	"LoadPartitions":              "collection_name partition_names replica_number resource_groups",
	"ReleasePartitions":           "collection_name partition_names",
	"AddCollectionField":          "collection_name collectionID schema",
	"CreateAlias":                 "collection_name alias",
	"AlterAlias":                  "collection_name alias",
	"DropAlias":                   "alias",
	"DescribeAlias":               "alias",
	"ListAliases":                 "collection_name",
	"CreateIndex":                 "collection_name field_name extra_params index_name",
	"DescribeIndex":               "collection_name field_name index_name",
	"GetIndexStatistics":          "collection_name index_name",
	"GetIndexState":               "collection_name field_name index_name",
	"GetIndexBuildProgress":       "collection_name field_name index_name",
	"DropIndex":                   "collection_name field_name index_name",
	"Flush":                       "collection_names",
	"GetPersistentSegmentInfo":    "collectionName",
	"GetQuerySegmentInfo":         "collectionName",
	"ManualCompaction":            "collectionID collection_name",
	"GetCompactionState":          "compactionID",
	"GetCompactionStateWithPlans": "compactionID",
	"Delete":                      "collection_name partition_name expr expr_template_values",

	"CreateCredential":   "username password",
	"UpdateCredential":   "username oldPassword newPassword",
	"DeleteCredential":   "username",
	"SelectUser":         "user include_role_info",
	"OperateUserRole":    "username role_name type",
	"CreateRole":         "entity",
	"DropRole":           "role_name force_drop",
	"SelectRole":         "role include_user_info",
	"OperatePrivilege":   "entity type",
	"OperatePrivilegeV2": "role grantor type collection_name",
	"SelectGrant":        "entity",

	"Insert": "collection_name partition_name fields_data num_rows schema_timestamp namespace",
	"Upsert": "collection_name partition_name fields_data num_rows schema_timestamp namespace partial_update field_ops",
	"Search": `collection_name partition_names dsl placeholder_group ids output_fields search_params travel_timestamp
		guarantee_timestamp consistency_level use_default_consistency search_by_primary_keys sub_reqs
		expr_template_values function_score namespace highlighter`,
	"HybridSearch": `collection_name partition_names requests rank_params travel_timestamp guarantee_timestamp
		output_fields consistency_level use_default_consistency function_score namespace`,
	"Query": `collection_name expr output_fields partition_names travel_timestamp guarantee_timestamp query_params
		consistency_level use_default_consistency expr_template_values namespace`,
	"CreateDatabase":   "properties",
	"AlterDatabase":    "properties delete_keys",
	"CollectionSchema": "description fields enable_dynamic_field properties functions struct_array_fields enable_namespace",
	"FieldSchema": `name is_primary_key description data_type type_params index_params autoID element_type default_value
		is_dynamic is_partition_key nullable is_function_output`,
}

// readIgnoredNames returns the names of each kind in the documented table of settings without effect.
func readIgnoredNames(t *testing.T) map[string]map[string]bool {
	text, err := os.ReadFile("../../../docs/guide/clients.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(text), "\n## Settings without effect")
	section, _, _ = strings.Cut(section, "\n## ")
	namesByKind := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| ([^|]+) \\| (`[^|]+) \\|").FindAllStringSubmatch(section, -1) {
		namesByKind[row[1]] += " " + strings.ReplaceAll(row[2], "`", "")
	}
	sets := map[string]map[string]bool{}
	for kind, names := range namesByKind {
		sets[kind] = makeNameSet(names)
	}
	return sets
}

func readPackageSource(t *testing.T) string {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var source strings.Builder
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			source.Write(text)
		}
	}
	return source.String()
}

func TestEachRequestFieldIsHandledOrDocumented(t *testing.T) {
	source, ignored := readPackageSource(t), readIgnoredNames(t)["Request fields"]
	messages := map[string]protoreflect.MessageDescriptor{
		"CollectionSchema": (&schemapb.CollectionSchema{}).ProtoReflect().Descriptor(),
		"FieldSchema":      (&schemapb.FieldSchema{}).ProtoReflect().Descriptor(),
	}
	methods := milvuspb.File_milvus_proto.Services().ByName("MilvusService").Methods()
	for index := range methods.Len() {
		if name := string(methods.Get(index).Name()); strings.Contains(source, "func (s *Server) "+name+"(") {
			messages[name] = methods.Get(index).Input()
		}
	}
	require.Subset(t, slices.Collect(maps.Keys(messages)), slices.Collect(maps.Keys(handledFields)))
	require.ElementsMatch(t, slices.Collect(maps.Keys(messages)),
		append(slices.Collect(maps.Keys(privilegesByMethod)), "CollectionSchema", "FieldSchema"),
		"privilegesByMethod must have exactly the implemented methods")
	lowercaseSource, unmatched := strings.ToLower(source), maps.Clone(ignored)
	for call, message := range messages {
		handled := makeNameSet(handledFields[call] + " db_name dbName")
		for index := range message.Fields().Len() {
			name := string(message.Fields().Get(index).Name())
			delete(unmatched, name)
			delete(unmatched, call+"."+name)
			if ignored[name] || ignored[call+"."+name] {
				continue
			}
			getter := ".get" + strings.ToLower(strings.ReplaceAll(name, "_", "")) + "()"
			assert.True(t, handled[name] && strings.Contains(lowercaseSource, getter),
				"%s.%s is neither applied, refused nor listed in docs/guide/clients.md", call, name)
		}
	}
	assert.Empty(t, unmatched, "docs/guide/clients.md lists fields that no request has")
}

func TestOnlyDocumentedNamesAreAcceptedWithoutEffect(t *testing.T) {
	documented := readIgnoredNames(t)
	assert.Equal(t, documented["Properties"], ignoredProperties)
	assert.Equal(t, documented["Field parameters"], ignoredFieldParameters)
	assert.Equal(t, documented["Index and read parameters"], ignoredTuningParameters)
	assert.Equal(t, documented["Read parameters"], ignoredReadParameters)

	server, _ := newIndexedServer(t)
	for _, name := range []string{"radious", "group_by_field", "json_cast_function", "enable_match", "consistency_level"} {
		for _, pairs := range [][]string{{name, "1"}, {"params", `{"` + name + `":1}`}} {
			_, err := server.Search(t.Context(), makeSearch(t, []float32{1, 0}, pairs...))
			assert.ErrorContains(t, err, name)
			_, err = server.CreateIndex(t.Context(), &milvuspb.CreateIndexRequest{
				CollectionName: testCollectionName, FieldName: "details", ExtraParams: makePairs(pairs...),
			})
			assert.ErrorContains(t, err, name)
		}
		query := &milvuspb.QueryRequest{CollectionName: testCollectionName, QueryParams: makePairs(name, "1")}
		_, err := server.Query(t.Context(), query)
		assert.ErrorContains(t, err, name)
		collectionSchema := makeSchema()
		collectionSchema.Fields[2].TypeParams = makePairs(name, "1")
		_, err = decodeSchema(collectionSchema)
		assert.ErrorContains(t, err, name)
	}
}

func setProperties(t *testing.T, server *Server, keysAndValues ...string) error {
	request := &milvuspb.AlterCollectionRequest{
		CollectionName: testCollectionName,
		Properties:     makePairs(keysAndValues...),
	}
	_, err := server.AlterCollection(t.Context(), request)
	return err
}

func TestPropertiesAreAppliedOrRefusedByName(t *testing.T) {
	server, backend := newIndexedServer(t)
	for name, value := range map[string]string{
		"collection.insertRate.max.mb": "0", "collection.searchRate.max.vps": "5", "collection.replica.number": "2",
		"collection.diskProtection.diskQuota.mb": "1", "partition.diskProtection.diskQuota.mb": "1",
		"collection.resource_groups": "a", "collection.autocompaction.enabled": "false", "dynamicfield.enabled": "false",
		"cipher.enabled": "true", "replicate.id": "a", "partitionKey.isolation": "true", isolationProperty: "true",
		"allow_insert_auto_id": "yes", "segue.deduplicate": "true", consistencyProperty: "Weak",
	} {
		assert.ErrorContains(t, setProperties(t, server, name, value), name)
	}
	backend.collection.Collection.Attributes[propertyPrefix+"collection.replica.number"] = []byte(`"2"`)
	require.NoError(t, setProperties(t, server,
		"owner", "search", "collection.ttl.seconds", "0", descriptionProperty, "text", consistencyProperty, "0"))
	request := &milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName}
	described, err := server.DescribeCollection(t.Context(), request)
	require.NoError(t, err)
	assert.Equal(t, "text", described.Schema.Description)
	assert.Equal(t, commonpb.ConsistencyLevel_Strong, described.ConsistencyLevel)
	expected := map[string]string{"owner": "search", "collection.ttl.seconds": "0", "collection.replica.number": "2"}
	assert.Equal(t, expected, toMap(described.Properties))
}

func TestAnIsolatedSearchNeedsOnePartitionKey(t *testing.T) {
	server, backend := newIndexedServer(t)
	getSchema(backend.collection).Fields[4].PartitionKey = true
	require.NoError(t, setProperties(t, server, isolationProperty, "True"))
	for text, isAccepted := range map[string]bool{
		`label == "a"`: true, `price > 1 and ("a" == label and (active or stock > 1))`: true, `label in []`: true,
		``: false, `price == 1`: false, `label != "a"`: false, `not (label == "a")`: false, `label >= "a"`: false,
		`label in ["a", "b"]`: false, `label == "a" or label == "b"`: false, `label == "a" and active or price > 1`: false,
		`label like "a%"`: false, `details["label"] == "a"`: false,
	} {
		request := makeSearch(t, []float32{1, 0})
		request.Dsl = text
		_, err := server.Search(t.Context(), request)
		if isAccepted {
			assert.NoError(t, err, text)
		} else {
			assert.ErrorContains(t, err, isolationProperty, text)
		}
	}
}

func TestParameterChecksDoNotAllocate(t *testing.T) {
	_, backend := newIndexedServer(t)
	assert.Zero(t, testing.AllocsPerRun(10, func() {
		if checkReadParameter("ef", "64") != nil || checkIsolation(backend.collection, nil) != nil {
			t.Fail()
		}
	}))
}

func TestLoadStateGuardsIndexesAndDeletes(t *testing.T) {
	server, _ := newIndexedServer(t)
	load := &milvuspb.LoadCollectionRequest{CollectionName: testCollectionName, ResourceGroups: []string{"gpu"}}
	_, err := server.LoadCollection(t.Context(), load)
	require.ErrorContains(t, err, "resource_groups")
	load.ResourceGroups = []string{defaultResourceGroup}
	_, err = server.LoadCollection(t.Context(), load)
	require.NoError(t, err)

	for _, field := range []string{"details", "color"} {
		for _, key := range []string{"a", "b"} {
			_, err = server.CreateIndex(t.Context(), &milvuspb.CreateIndexRequest{
				CollectionName: testCollectionName,
				FieldName:      field,
				ExtraParams:    makePairs("json_path", field+"['"+key+"']"),
			})
			require.NoError(t, err)
		}
	}
	dropIndex := func(name string) error {
		_, err := server.DropIndex(
			t.Context(),
			&milvuspb.DropIndexRequest{CollectionName: testCollectionName, IndexName: name},
		)
		return err
	}
	require.NoError(t, dropIndex("color/a"))
	require.ErrorContains(t, dropIndex("vector"), "loaded collection")
	_, err = server.ReleaseCollection(
		t.Context(),
		&milvuspb.ReleaseCollectionRequest{CollectionName: testCollectionName},
	)
	require.NoError(t, err)
	require.NoError(t, dropIndex("vector"))
	_, indexes, err := server.findIndexes(t.Context(), testCollectionName, "", "")
	require.NoError(t, err)
	require.Len(t, indexes, 3)
	_, err = server.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id < 100"})
	require.ErrorIs(t, err, ErrCollectionNotLoaded)
}

func TestOutputFieldsNameADynamicKeyBesideTheWholeField(t *testing.T) {
	_, backend := newIndexedServer(t)
	output, err := resolveProjection(getSchema(backend.collection), []string{"color", dynamicFieldName})
	require.NoError(t, err)
	assert.Equal(t, []string{dynamicFieldName, "color"}, output.listNames())
	_, err = resolveProjection(getSchema(backend.collection), []string{"**"})
	assert.ErrorContains(t, err, "**")
}
