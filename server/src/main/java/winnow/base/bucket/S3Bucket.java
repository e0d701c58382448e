package winnow.base.bucket;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A bucket of an S3 server. It talks only to the endpoint that it is given, and takes no key,
 * region or proxy from the machine.
 */
public final class S3Bucket implements ObjectStore {
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** A socket's own timeout does not end a write that the server has stopped reading. */
  private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_THERE = 416;
  private static final int NOT_IMPLEMENTED = 501;
  private static final String NO_SUCH_BUCKET = "NoSuchBucket";

  /** Hashing a segment would keep a carrier of virtual threads from the clients. */
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("bucket").daemon().factory());

  private interface Call<T> {
    T make() throws IOException;
  }

  private final BucketAddress address;
  private final S3Client client;

  /** The first one takes about a second to make. */
  public S3Bucket(BucketAddress address, BucketKeys keys) {
    this.address = address;
    client =
        S3Client.builder()
            .endpointOverride(URI.create(address.endpoint()))
            .region(Region.of(address.region()))
            .credentialsProvider(StaticCredentialsProvider.create(credentials(keys)))
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .crossRegionAccessEnabled(false)
            .disableS3ExpressSessionAuth(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                calls ->
                    calls
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallTimeout(LONGEST_CALL)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(2)
                                .circuitBreakerEnabled(false)
                                .build()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(SILENCE)
                    .socketTimeout(SILENCE)
                    .proxyConfiguration(
                        proxy ->
                            proxy
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariablesValues(false)))
            .build();
  }

  private static AwsCredentials credentials(BucketKeys keys) {
    return keys.sessionToken().isEmpty()
        ? AwsBasicCredentials.create(keys.accessKey(), keys.secretKey())
        : AwsSessionCredentials.create(keys.accessKey(), keys.secretKey(), keys.sessionToken());
  }

  @Override
  public CompletableFuture<?> put(String name, ByteSource content) {
    return call(() -> write(name, content, null));
  }

  @Override
  public CompletableFuture<?> putIfAbsent(String name, byte[] content) {
    return call(
        () -> unless(PRECONDITION_FAILED, () -> write(name, ByteSource.wrap(content), "*")));
  }

  @SuppressWarnings("deprecation") // Every server checks an MD5, and Object Lock asks for one.
  private boolean write(String name, ByteSource content, @Nullable String ifNoneMatch)
      throws IOException {
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(address.bucket())
            .key(address.prefix() + name)
            .ifNoneMatch(ifNoneMatch)
            .contentMD5(Base64.getEncoder().encodeToString(content.hash(Hashing.md5()).asBytes()))
            .serverSideEncryption(Strings.emptyToNull(address.encryption()))
            .ssekmsKeyId(Strings.emptyToNull(address.kmsKeyId()))
            .build();
    client.putObject(
        request,
        RequestBody.fromContentProvider(
            () -> open(content), content.size(), "application/octet-stream"));
    return true;
  }

  private static InputStream open(ByteSource content) {
    try {
      return content.openStream();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public CompletableFuture<Boolean> exists(String name) {
    Call<?> head =
        () -> client.headObject(of -> of.bucket(address.bucket()).key(address.prefix() + name));
    return call(() -> unless(NOT_FOUND, head).isPresent());
  }

  @Override
  public CompletableFuture<Boolean> copy(String name, OutputStream to) {
    Call<Long> copy =
        () -> {
          try (var body = client.getObject(get(name).build())) {
            long copied = body.transferTo(to);
            Long announced = body.response().contentLength();
            return requireWhole(copied, announced == null ? copied : announced);
          }
        };
    return call(() -> unless(NOT_FOUND, copy).isPresent());
  }

  @Override
  public CompletableFuture<Optional<byte[]>> read(String name, long position, int length) {
    return read(name, position, length, () -> {});
  }

  @Override
  public CompletableFuture<Optional<byte[]>> read(
      String name, long position, int length, Runnable onBytes) {
    String range = "bytes=" + position + "-" + (position + length - 1);
    Call<byte[]> read =
        () -> {
          try (var body = client.getObject(get(name).range(range).build())) {
            byte[] bytes = readUpTo(length, body, onBytes);
            Long announced = body.response().contentLength();
            requireWhole(bytes.length, announced == null ? length : Math.min(length, announced));
            return bytes;
          }
        };
    return call(
        () -> unless(RANGE_NOT_THERE, () -> unless(NOT_FOUND, read)).flatMap(found -> found));
  }

  private static byte[] readUpTo(int length, InputStream body, Runnable onBytes)
      throws IOException {
    byte[] bytes = new byte[length];
    int filled = 0;
    for (int count; filled < length && (count = body.read(bytes, filled, length - filled)) >= 0; ) {
      filled += count;
      onBytes.run();
    }
    return filled == length ? bytes : Arrays.copyOf(bytes, filled);
  }

  private static long requireWhole(long received, long announced) throws IOException {
    if (received != announced) {
      throw new IOException("its answer was cut short");
    }
    return received;
  }

  private GetObjectRequest.Builder get(String name) {
    return GetObjectRequest.builder().bucket(address.bucket()).key(address.prefix() + name);
  }

  @Override
  public CompletableFuture<Optional<String>> firstName(String start) {
    return call(
        () ->
            client
                .listObjectsV2(
                    of -> of.bucket(address.bucket()).prefix(address.prefix() + start).maxKeys(1))
                .contents()
                .stream()
                .findFirst()
                .map(object -> object.key().substring(address.prefix().length())));
  }

  /** Empty if the server answers with this status. */
  private static <T> Optional<T> unless(int status, Call<T> call) throws IOException {
    try {
      return Optional.of(call.make());
    } catch (S3Exception refusal) {
      if (refusal.statusCode() != status || codeOf(refusal).equals(NO_SUCH_BUCKET)) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  private <T> CompletableFuture<T> call(Call<T> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    THREADS.execute(
        () -> {
          try {
            answer.complete(call.make());
          } catch (IOException | RuntimeException failure) {
            answer.completeExceptionally(failure);
          }
        });
    return answer
        .orTimeout(LONGEST_CALL.plus(SILENCE).toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(coded(failure)));
  }

  private WinnowException coded(Throwable failure) {
    String store = "the store at " + address.endpoint();
    return switch (failure) {
      case S3Exception refusal -> coded(store, refusal);
      case SdkException _, IOException _, TimeoutException _ ->
          new WinnowException(
              SqlState.UNAVAILABLE,
              store + " does not answer: " + Throwables.getRootCause(failure));
      default -> WinnowException.of(failure);
    };
  }

  /** Only the server's code is passed on, since its message may quote a key. */
  private WinnowException coded(String store, S3Exception refusal) {
    int status = refusal.statusCode();
    String code = codeOf(refusal);
    String said = " (" + (status + " " + code).strip() + ")";
    if (code.equals(NO_SUCH_BUCKET)) {
      return new WinnowException(
          SqlState.UNDEFINED_OBJECT, store + " has no bucket " + address.bucket());
    }
    return switch (status) {
      case 401, 403 ->
          new WinnowException(
              SqlState.INVALID_PARAMETER,
              store + " refuses the keys" + said,
              "Check the access key, the secret key and the clocks. The keys must be allowed to"
                  + " list, read and write "
                  + address.url()
                  + ".");
      case NOT_IMPLEMENTED ->
          new WinnowException(
              SqlState.NOT_SUPPORTED,
              store + " lacks conditional writes, or the encryption that was asked for" + said);
      case 408, 409, 429, 500, 502, 503, 504, 507 ->
          new WinnowException(SqlState.UNAVAILABLE, store + " has failed" + said);
      default ->
          new WinnowException(
              SqlState.INVALID_PARAMETER,
              store + " refuses the request" + said,
              "Check the endpoint, the region and the encryption.");
    };
  }

  private static String codeOf(S3Exception refusal) {
    String code = refusal.awsErrorDetails() == null ? null : refusal.awsErrorDetails().errorCode();
    return code != null && code.matches("[\\w.]{1,64}") ? code : "";
  }

  @Override
  public void close() {
    client.close();
  }
}
