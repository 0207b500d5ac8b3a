import io.grpc.*;
import io.grpc.stub.MetadataUtils;
import io.milvus.grpc.MilvusServiceGrpc.MilvusServiceBlockingStub;
import io.milvus.v2.client.*;
import io.milvus.v2.exception.*;
import io.milvus.v2.service.vector.request.*;
import io.milvus.v2.service.vector.response.*;
import java.util.UUID;
import java.util.function.Supplier;

/** Sends an idempotency key with each write, and throws where the SDK would return null. */
public class KeyedMilvusClient extends MilvusClientV2 implements ClientInterceptor {
  private final ThreadLocal<Metadata> headers = new ThreadLocal<>();

  public KeyedMilvusClient(ConnectConfig config) {
    super(config);
    installInterceptor();
  }

  private void installInterceptor() {
    try {
      // The SDK has a setter for its stub, but no getter.
      var field = MilvusClientV2.class.getDeclaredField("blockingStub");
      field.setAccessible(true);
      setBlockingStub(((MilvusServiceBlockingStub) field.get(this)).withInterceptors(this));
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException("this SDK version has no field blockingStub", error);
    }
  }

  @Override public <Request, Response> ClientCall<Request, Response> interceptCall(
      MethodDescriptor<Request, Response> method, CallOptions options, Channel next) {
    var added = headers.get() == null ? new Metadata() : headers.get();
    return MetadataUtils.newAttachHeadersInterceptor(added).interceptCall(method, options, next);
  }

  /** Runs one call with key. In a nested use, the outer key applies. */
  public <Result> Result callWithKey(String key, Supplier<Result> call) {
    if (headers.get() != null) return call.get();
    headers.set(new Metadata());
    try {
      headers.get().put(Metadata.Key.of("idempotency-key", Metadata.ASCII_STRING_MARSHALLER), key);
      Result result = call.get();
      if (result == null) throw new MilvusClientException(ErrorCode.TIMEOUT, "outcome unknown: every attempt failed");
      return result;
    } finally {
      headers.remove();
    }
  }

  @Override public InsertResp insert(InsertReq request) {
    return callWithKey(UUID.randomUUID().toString(), () -> super.insert(request));
  }

  @Override public UpsertResp upsert(UpsertReq request) {
    return callWithKey(UUID.randomUUID().toString(), () -> super.upsert(request));
  }

  @Override public DeleteResp delete(DeleteReq request) {
    return callWithKey(UUID.randomUUID().toString(), () -> super.delete(request));
  }

  @Override public void useDatabase(String name) throws InterruptedException {
    super.useDatabase(name); // It replaces the stub.
    installInterceptor();
  }
}
