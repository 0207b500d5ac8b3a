import com.google.gson.*;
import io.milvus.v2.client.*;
import io.milvus.v2.service.vector.request.*;
import java.util.List;

/** Runs the writes that ../python/keyed_writes.py describes: KeyedWrites ADDRESS COLLECTION. */
public class KeyedWrites {
  static List<JsonObject> makeRows(String fields) {
    return List.of(JsonParser.parseString("{vector: [1, 2], " + fields + "}").getAsJsonObject());
  }

  public static void main(String[] arguments) throws InterruptedException {
    var client = new KeyedMilvusClient(ConnectConfig.builder().uri("http://" + arguments[0]).build());
    var name = arguments[1];
    try {
      client.retryConfig(RetryConfig.builder().maxRetryTimes(2).build());
      for (int count = 0; count < 2; count++) {
        client.insert(InsertReq.builder().collectionName(name).data(makeRows("label: separate")).build());
        var repeated = InsertReq.builder().collectionName(name).data(makeRows("label: repeated")).build();
        client.callWithKey("order-1", () -> client.insert(repeated));
      }
      client.useDatabase("default");
      client.upsert(UpsertReq.builder().collectionName(name).data(makeRows("id: 1, label: upserted")).build());
      client.delete(DeleteReq.builder().collectionName(name).filter("id in [2]").build());
    } finally {
      client.close();
    }
  }
}
