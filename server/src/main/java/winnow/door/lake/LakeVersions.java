package winnow.door.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.WinnowException;

/**
 * The numbered files of a table's metadata, as Iceberg lays them out where there is no catalog. A
 * conditional write gives each number to one writer. The hint only spares a search.
 */
final class LakeVersions {
  private static final String HINT = "metadata/version-hint.text";
  private static final List<String> TIMES = List.of("last-updated-ms", "timestamp-ms");

  private final ObjectStore bucket;
  private final String url;
  private long version;

  LakeVersions(ObjectStore bucket, String url) {
    this.bucket = bucket;
    this.url = url;
  }

  /** Finds the newest, which {@link #publish} then follows. Empty if there is no table. */
  Optional<TableMetadata> newest() throws IOException {
    version =
        WinnowException.await(bucket.read(HINT))
            .map(text -> Longs.tryParse(new String(text, UTF_8).strip()))
            .orElse(0L);
    while (exists(version + 1)) {
      version++;
    }
    if (version > 0) {
      return Optional.of(parse(read(version)));
    }
    if (WinnowException.await(bucket.firstName("metadata/")).isPresent()) {
      throw new IOException(url + " holds a table whose metadata no sink has written");
    }
    return Optional.empty();
  }

  /** Whether the last one that it found or wrote is still there. */
  boolean stands() {
    return exists(version);
  }

  /**
   * Fails if another writer has made the next version. Returns it as it was stored.
   *
   * <p>Iceberg's library dates a change by this machine's clock, and refuses to go back in time. So
   * if the last version is dated later, the change is made to a copy whose times are moved back to
   * now, and all are moved forth again.
   */
  TableMetadata publish(TableMetadata last, UnaryOperator<TableMetadata> change)
      throws IOException {
    long aheadMillis = Math.max(0, last.lastUpdatedMillis() - System.currentTimeMillis());
    TableMetadata next = moved(change.apply(moved(last, -aheadMillis)), aheadMillis);
    byte[] text = TableMetadataParser.toJson(next).getBytes(UTF_8);
    WinnowException.await(bucket.putIfAbsent(name(version + 1), text));
    if (!Arrays.equals(text, read(version + 1))) {
      throw new IOException("another writer has changed " + url);
    }
    version++;
    writeHint();
    return parse(text);
  }

  private static TableMetadata moved(TableMetadata table, long millis) throws IOException {
    if (millis == 0) {
      return table;
    }
    JsonNode json = JsonUtil.mapper().readTree(TableMetadataParser.toJson(table));
    for (String field : TIMES) {
      for (JsonNode parent : json.findParents(field)) {
        ((ObjectNode) parent).put(field, parent.get(field).asLong() + millis);
      }
    }
    return TableMetadataParser.fromJson(table.metadataFileLocation(), json);
  }

  /** A writer that has been replaced can leave an older one, so this is repeated now and then. */
  void writeHint() {
    WinnowException.await(
        bucket.put(HINT, ByteSource.wrap(Long.toString(version).getBytes(UTF_8))));
  }

  private TableMetadata parse(byte[] text) {
    return TableMetadataParser.fromJson(url + "/" + name(version), new String(text, UTF_8));
  }

  private byte[] read(long number) throws IOException {
    return WinnowException.await(bucket.read(name(number)))
        .orElseThrow(() -> new IOException(url + "/" + name(number) + " is missing"));
  }

  private boolean exists(long number) {
    return WinnowException.await(bucket.exists(name(number)));
  }

  private static String name(long number) {
    return "metadata/v" + number + ".metadata.json";
  }
}
