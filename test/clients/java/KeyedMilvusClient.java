import io.grpc.*;
import io.grpc.stub.MetadataUtils;
import io.milvus.grpc.MilvusServiceGrpc.MilvusServiceBlockingStub;
import io.milvus.v2.client.*;
import io.milvus.v2.exception.*;
import io.milvus.v2.utils.RpcUtils;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** Sends an idempotency key with each call, and throws if every attempt of a call fails. */
public class KeyedMilvusClient extends MilvusClientV2 implements ClientInterceptor {
  private final ThreadLocal<Metadata> headers = new ThreadLocal<>();

  public KeyedMilvusClient(ConnectConfig config) {
    super(config);
    try {
      findField("rpcUtils").set(this, new KeyedRetryLoop());
    } catch (ReflectiveOperationException error) {
      throw new IllegalStateException("this SDK version has no field rpcUtils", error);
    }
    installInterceptor();
  }

  /** The SDK passes each call to retry, which returns null after the last failed attempt. */
  private class KeyedRetryLoop extends RpcUtils {
    @Override public <Result> Result retry(Callable<Result> attempt) {
      Optional<Result> result =
          callWithKey(UUID.randomUUID().toString(), () -> super.retry(() -> Optional.ofNullable(attempt.call())));
      if (result == null) throw new MilvusClientException(ErrorCode.TIMEOUT, "outcome unknown: every attempt failed");
      return result.orElse(null);
    }
  }

  private static Field findField(String name) throws NoSuchFieldException {
    var field = MilvusClientV2.class.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private void installInterceptor() {
    try {
      // The SDK has a setter for its stub, but no getter.
      setBlockingStub(((MilvusServiceBlockingStub) findField("blockingStub").get(this)).withInterceptors(this));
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
      return call.get();
    } finally {
      headers.remove();
    }
  }

  @Override public void useDatabase(String name) throws InterruptedException {
    super.useDatabase(name); // It replaces the stub.
    installInterceptor();
  }
}
