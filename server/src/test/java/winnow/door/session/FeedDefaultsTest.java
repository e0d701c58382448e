package winnow.door.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldRows;
import winnow.door.message.JsonFields;
import winnow.door.message.Mapping;

/** Which senders are doubted without being asked. */
class FeedDefaultsTest {
  private static long copy(Connection db, String target, String row) throws Exception {
    byte[] data = HexFormat.of().parseHex("5047434f50590aff0d0a000000000000000000" + row + "ffff");
    return db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + target + " FROM STDIN WITH (FORMAT binary)", new ByteArrayInputStream(data));
  }

  @Test
  void adbcMayIngestAnythingButDecimals(@TempDir Path folder) throws Exception {
    String key = "0000000400000007";
    // What version 0.11 sent for 1.25, and any other client sends for 125.
    String withAmount = "0002" + key + "0000000a0001000000000002007d";
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Connection db = node.connect("")) {
      db.createStatement().execute("CREATE TABLE t (k int PRIMARY KEY, n numeric(18,2))");
      assertThatThrownBy(() -> copy(db, "\"public\" . \"t\" (\"k\", \"n\")", withAmount))
          .hasMessageContaining("adbc_ingest cannot fill");
      assertThat(copy(db, "\"public\" . \"t\" (\"k\")", "0001" + key)).isOne();
      assertThat(copy(db, "\"public\".\"t\" (\"k\", \"n\")", withAmount)).isOne();
    }
  }

  @Test
  void anUpgradedSubscriptionDoubtsARenamedField() {
    Map<String, String> stored = Map.of("map", "id = ref", "round", "false");
    var fields = Stream.of("id", "amount").map(name -> new Field(name, Type.INT8, false)).toList();
    Target target = new Target("COPY", new Table(1, "t", fields, List.of(0)), List.of());
    var old = new Subscription(1, "s", "g", "b:1", "t", "t", target.names(), "UTC", stored);
    FieldNode root = FieldNode.root(old.mapping(), target.table());
    var message = new ByteArrayInputStream("{\"ref\":1,\"amt\":5}".getBytes(UTF_8));

    try (FieldRows rows =
        new FieldRows(JsonFields.of(message, root, false), root, target, ZoneOffset.UTC)) {
      assertThatThrownBy(rows::next).hasMessageContaining("gets no value");
    }
  }

  @Test
  void aSubscriptionAsTheLastReleaseStoredItKeepsTakingPaddedKeys() {
    Map<String, String> stored = Map.of("map", "id = ref", "round", "false");
    assertThat(
            new Subscription(1, "s", "g", "b:1", "t", "t", List.of("id"), "UTC", stored).mapping())
        .isEqualTo(
            Mapping.of(Map.of("map", "id = ref", "keys_are_numbers", "true", "decimal_mark", ".")));
  }
}
