import com.google.gson.*;
import io.milvus.v2.client.*;
import io.milvus.v2.common.DataType;
import io.milvus.v2.service.collection.request.*;
import io.milvus.v2.service.partition.request.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.request.data.FloatVec;
import java.util.*;

/** Makes the changes that ../python/test_sdk_schema_changes.py describes: SchemaChanges ADDRESS COLLECTION. */
public class SchemaChanges {
  static InsertReq makeInsert(String name, String partition, String fields) {
    var row = JsonParser.parseString("{vector: [1, 2], " + fields + "}").getAsJsonObject();
    return InsertReq.builder().collectionName(name).partitionName(partition).data(List.of(row)).build();
  }

  public static void main(String[] arguments) {
    var config = ConnectConfig.builder().uri("http://" + arguments[0]).build();
    var client = new MilvusClientV2(config);
    var earlier = new MilvusClientV2(config);
    var name = arguments[1];
    try {
      earlier.insert(makeInsert(name, "", "id: 1"));
      client.addCollectionField(AddCollectionFieldReq.builder().collectionName(name).fieldName("tier")
          .dataType(DataType.VarChar).maxLength(16).isNullable(true).defaultValue("standard").build());
      earlier.insert(makeInsert(name, "", "id: 3, tier: gold"));
      earlier.insert(makeInsert(name, "", "id: 2"));
      int id = 4;
      for (var partition : List.of("kept", "dropped")) {
        client.createPartition(CreatePartitionReq.builder().collectionName(name).partitionName(partition).build());
        client.insert(makeInsert(name, partition, "id: " + id++ + ", tier: " + partition));
      }
      client.dropPartition(DropPartitionReq.builder().collectionName(name).partitionName("dropped").build());
      client.alterCollectionProperties(AlterCollectionPropertiesReq.builder().collectionName(name)
          .property("collection.ttl.seconds", "3600").build());
      var hits = earlier.search(SearchReq.builder().collectionName(name).partitionNames(List.of("kept")).limit(9)
          .data(List.of(new FloatVec(new float[] {1, 2}))).outputFields(List.of("tier")).build()).getSearchResults();
      System.out.println(new Gson().toJson(Map.of(
          "partitions", client.listPartitions(ListPartitionsReq.builder().collectionName(name).build()),
          "tiers", hits.get(0).stream().map(hit -> hit.getEntity().get("tier")).toList())));
    } finally {
      client.close();
      earlier.close();
    }
  }
}
