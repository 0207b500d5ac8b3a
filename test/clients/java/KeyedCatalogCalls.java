import io.milvus.v2.client.*;
import io.milvus.v2.service.partition.request.*;
import io.milvus.v2.service.utility.request.*;

/** Runs the calls that ../python/keyed_catalog_calls.py describes: KeyedCatalogCalls ADDRESS COLLECTION. */
public class KeyedCatalogCalls {
  public static void main(String[] arguments) {
    var client = new KeyedMilvusClient(ConnectConfig.builder().uri("http://" + arguments[0]).build());
    var name = arguments[1];
    try {
      client.retryConfig(RetryConfig.builder().maxRetryTimes(2).build());
      client.createAlias(CreateAliasReq.builder().collectionName(name).alias(name + "_alias").build());
      client.dropAlias(DropAliasReq.builder().alias(name + "_alias").build());
      client.createPartition(CreatePartitionReq.builder().collectionName(name).partitionName("de").build());
      client.dropPartition(DropPartitionReq.builder().collectionName(name).partitionName("de").build());
    } finally {
      client.close();
    }
  }
}
