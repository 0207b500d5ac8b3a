import com.google.gson.*;
import io.milvus.common.clientenum.FunctionType;
import io.milvus.common.utils.Float16Utils;
import io.milvus.v2.client.*;
import io.milvus.v2.common.*;
import io.milvus.v2.service.collection.request.*;
import io.milvus.v2.service.database.request.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.request.data.*;
import java.nio.ByteBuffer;
import java.util.*;

/** Prints the results that ../python/test_field_types.py describes: FieldTypes ADDRESS DATABASE. */
public class FieldTypes {
  static final Gson GSON = new Gson();

  static JsonObject makeRow(int id, String title, float weight, List<Float> vector) {
    return GSON.toJsonTree(Map.of(
        "id", id, "title", title, "sparse", Map.of(3L, weight),
        "float16", Float16Utils.f32VectorToFp16Buffer(vector).array(),
        "bfloat16", Float16Utils.f32VectorToBf16Buffer(vector).array())).getAsJsonObject();
  }

  static IndexParam makeIndex(String field, IndexParam.MetricType metric) {
    return IndexParam.builder().fieldName(field).indexType(IndexParam.IndexType.AUTOINDEX).metricType(metric).build();
  }

  static void createCollection(MilvusClientV2 client) {
    var schema = MilvusClientV2.CreateSchema();
    schema.addField(AddFieldReq.builder().fieldName("id").dataType(DataType.Int64).isPrimaryKey(true).build());
    schema.addField(AddFieldReq.builder().fieldName("title").dataType(DataType.VarChar).maxLength(99)
        .enableAnalyzer(true).enableMatch(true).analyzerParams(Map.of("type", "english")).build());
    schema.addField(AddFieldReq.builder().fieldName("terms").dataType(DataType.SparseFloatVector).build());
    schema.addField(AddFieldReq.builder().fieldName("sparse").dataType(DataType.SparseFloatVector).build());
    schema.addField(AddFieldReq.builder().fieldName("float16").dataType(DataType.Float16Vector).dimension(2).build());
    schema.addField(AddFieldReq.builder().fieldName("bfloat16").dataType(DataType.BFloat16Vector).dimension(2).build());
    schema.addFunction(CreateCollectionReq.Function.builder().name("bm25").functionType(FunctionType.BM25)
        .inputFieldNames(List.of("title")).outputFieldNames(List.of("terms")).build());
    client.createCollection(CreateCollectionReq.builder().collectionName("items").collectionSchema(schema)
        .consistencyLevel(ConsistencyLevel.STRONG)
        .indexParams(List.of(
            makeIndex("terms", IndexParam.MetricType.BM25), makeIndex("sparse", IndexParam.MetricType.IP),
            makeIndex("float16", IndexParam.MetricType.L2), makeIndex("bfloat16", IndexParam.MetricType.IP)))
        .build());
  }

  public static void main(String[] arguments) throws InterruptedException {
    var client = new MilvusClientV2(ConnectConfig.builder().uri("http://" + arguments[0]).build());
    try {
      client.createDatabase(CreateDatabaseReq.builder().databaseName(arguments[1]).build());
      client.useDatabase(arguments[1]);
      createCollection(client);
      var rows = List.of(makeRow(1, "Red boots", 2, List.of(1f, 2f)), makeRow(2, "Boot", 1, List.of(3f, 0.5f)));
      client.insert(InsertReq.builder().collectionName("items").data(rows).build());

      var results = new HashMap<String, Object>();
      var query = List.of(3f, 0f);
      Map<String, BaseVector> queries = Map.of(
          "terms", new EmbeddedText("boots"), "sparse", new SparseFloatVec(new TreeMap<>(Map.of(3L, 1f))),
          "float16", new Float16Vec(query), "bfloat16", new BFloat16Vec(query));
      queries.forEach((field, vector) -> results.put(field, client
          .search(SearchReq.builder().collectionName("items").annsField(field).data(List.of(vector)).limit(5).build())
          .getSearchResults().get(0).stream().map(hit -> hit.getId()).toList()));
      var matched = client.query(QueryReq.builder().collectionName("items").filter("TEXT_MATCH(title, 'red')")
          .outputFields(List.of("float16", "bfloat16")).build()).getQueryResults().get(0).getEntity();
      results.put("matched", List.of(
          Float16Utils.fp16BufferToVector((ByteBuffer) matched.get("float16")),
          Float16Utils.bf16BufferToVector((ByteBuffer) matched.get("bfloat16"))));
      results.put("collections", client.listCollections().getCollectionNames());
      System.out.println(GSON.toJson(results));
    } finally {
      client.close();
    }
  }
}
