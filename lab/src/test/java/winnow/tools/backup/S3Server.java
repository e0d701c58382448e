package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.BucketKeys;
import winnow.base.bucket.S3Bucket;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** A real S3 server on loopback, with one bucket. */
public final class S3Server implements AutoCloseable {
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-hidden-key";

  private static final Path PROGRAMS = Path.of("target/s3/bin").toAbsolutePath();
  private static final String BUCKET = "records";
  private static final String REGION = "us-east-1";

  /** A port, and those after it that SeaweedFS needs. */
  private static final int PORTS = 8;

  /** The servers that scripts/clients.sh installs. */
  public enum Kind {
    MINIO,
    SEAWEED
  }

  private final Kind kind;
  private final Path dir;
  private final int port = ProcessCluster.freePort(PORTS);
  private Process process;
  private String secretKey = SECRET_KEY;

  private S3Server(Kind kind, Path dir) {
    this.kind = kind;
    this.dir = dir;
  }

  public static S3Server start(Path dir) throws IOException {
    return start(Kind.MINIO, dir);
  }

  /** Only a run that does not ask for all clients may skip one that is not installed. */
  static S3Server start(Kind kind, Path dir) throws IOException {
    assumeTrue(
        Boolean.getBoolean("allClients") || Files.exists(PROGRAMS), "run scripts/clients.sh");
    S3Server server = new S3Server(kind, Files.createDirectories(dir.resolve("s3")));
    try {
      server.restart();
    } catch (IOException | RuntimeException | AssertionError failure) {
      server.close();
      throw failure;
    }
    return server;
  }

  void restart() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(kind == Kind.MINIO ? minio() : seaweed())
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                dir.toString(),
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                secretKey,
                "MINIO_KMS_SECRET_KEY",
                "test:" + "A".repeat(43) + "=",
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    process = builder.start();
    for (int tries = 0; !isReady(); tries++) {
      assertThat(process.isAlive() && tries < 300)
          .as(Files.readString(dir.resolve("log")))
          .isTrue();
      Pause.millis(200);
    }
  }

  /** Starts again with a new secret, and refuses the old one. */
  void changeKeys() throws IOException {
    close();
    secretKey += "-new";
    restart();
  }

  private boolean isReady() {
    try {
      request("", "-XPUT", "--no-fail");
      request("/ready", "-XPUT", "--data", "yes");
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private List<String> minio() {
    return List.of(
        PROGRAMS + "/minio", "server", "data", "--address=127.0.0.1:" + port, "--certs-dir=certs");
  }

  private List<String> seaweed() throws IOException {
    Files.writeString(
        dir.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}"""
            .formatted(ACCESS_KEY, secretKey));
    List<String> words = new ArrayList<>(List.of(PROGRAMS + "/weed", "server", "-dir=."));
    words.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"));
    words.addAll(List.of("-filer", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json"));
    words.addAll(List.of("-s3.localSocket=s3.sock", "-s3.port.iceberg=0"));
    words.addAll(List.of("-master.volumeSizeLimitMB=64", "-volume.max=40"));
    int next = port;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      words.add("-" + part + ".port=" + next++);
      words.add("-" + part + ".port.grpc=" + next++);
    }
    return words;
  }

  /** Where MinIO keeps the bucket's objects, in a form of its own. */
  public Path folder() {
    return dir.resolve("data").resolve(BUCKET);
  }

  String endpoint() {
    return "http://127.0.0.1:" + port;
  }

  static String url(String prefix) {
    return "s3://" + BUCKET + "/" + prefix;
  }

  /** ALTER CLUSTER SET STORAGE for a prefix, with more options after a comma. */
  public String setting(String prefix, String more) {
    return "ALTER CLUSTER SET STORAGE '%s' WITH (endpoint '%s', region '%s', access_key '%s', secret_key '%s'%s)"
        .formatted(url(prefix), endpoint(), REGION, ACCESS_KEY, secretKey, more);
  }

  Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL", endpoint(),
        "AWS_REGION", REGION,
        "AWS_ACCESS_KEY_ID", ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY", secretKey,
        "AWS_SESSION_TOKEN", "");
  }

  S3Bucket open(String prefix) {
    return new S3Bucket(
        BucketAddress.of(url(prefix), endpoint(), REGION), BucketKeys.in(environment()));
  }

  /** Runs {@code winnow restore} as a user would, and fails unless that succeeds. */
  public String restore(String prefix, String... arguments) throws IOException {
    List<String> command = ProcessCluster.command("restore", url(prefix));
    command.addAll(List.of(arguments));
    return ProcessCluster.run(command, environment());
  }

  /** Waits until the bucket has all that was acknowledged, and returns that checkpoint's number. */
  public static long awaitCheckpoint(Connection db) throws SQLException {
    // The next may have been cut already.
    long wanted = Sql.number(db, "SELECT checkpoint FROM sys.storage") + 2;
    for (int tries = 0; ; tries++) {
      long last = Sql.number(db, "SELECT checkpoint FROM sys.storage");
      if (last >= wanted) {
        return last;
      }
      assertThat(tries).as("%s", Sql.rows(db, "SELECT * FROM sys.storage")).isLessThan(1200);
      Pause.millis(50);
    }
  }

  /** The first thousand that begin so. */
  List<String> objects(String start) throws IOException {
    return Pattern.compile("<Key>(.*?)</Key>")
        .matcher(request("?list-type=2&prefix=" + start.replace("/", "%2F")))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  /** Makes a signed request about the bucket with curl, and returns the answer. */
  String request(String path, String... arguments) throws IOException {
    List<String> curl = new ArrayList<>(List.of("curl", "-qsSf", "--noproxy", "*", "-m", "20"));
    curl.addAll(List.of("--aws-sigv4", "aws:amz:" + REGION + ":s3"));
    curl.addAll(List.of("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"));
    curl.addAll(List.of("-u", ACCESS_KEY + ":" + secretKey, endpoint() + "/" + BUCKET + path));
    curl.addAll(List.of(arguments));
    return ProcessCluster.run(curl, Map.of());
  }

  void signal(String name) throws IOException {
    ProcessCluster.run(List.of("sh", "-c", "kill -" + name + " " + process.pid()), Map.of());
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly();
      while (process.isAlive()) {
        Pause.millis(10);
      }
    }
  }
}
