import com.google.gson.*;
import io.milvus.v2.client.*;
import io.milvus.v2.service.vector.request.*;
import java.util.List;

/** Inserts one row with a clientRequestId, and prints its count: RequestIdInsert ADDRESS COLLECTION. */
public class RequestIdInsert {
  public static void main(String[] arguments) {
    var requestId = ThreadLocal.withInitial(() -> "order-1");
    var client = new MilvusClientV2(ConnectConfig.builder().uri("http://" + arguments[0]).clientRequestId(requestId).build());
    try {
      var row = JsonParser.parseString("{vector: [1, 2]}").getAsJsonObject();
      System.out.println(client.insert(InsertReq.builder().collectionName(arguments[1]).data(List.of(row)).build()).getInsertCnt());
    } finally {
      client.close();
    }
  }
}
