package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.door.definition.Subscription;
import winnow.door.message.Mapping;

class SubscriptionTest {
  private static final String TABLE = "CREATE TABLE t (k bigint PRIMARY KEY)";
  private static final String SUBSCRIBE = "CREATE SUBSCRIPTION s CONNECTION 'k:1' TOPIC 't' INTO t";

  @ParameterizedTest
  @ValueSource(strings = {"", "DROP TABLE t; " + TABLE, SUBSCRIBE})
  void aConsumerThatHasNotHeardOfTheDropStoresNothing(String afterwards, @TempDir Path folder)
      throws SQLException {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Connection db = node.connect("preferQueryMode=simple")) {
      node.admitSubscriptions();
      run(db, TABLE, SUBSCRIBE);
      Subscription subscription = Subscription.all(node.state().catalog()).getFirst();
      try (Session consumer = subscription.open(node.sessions)) {
        deliver(consumer, 1);
        run(db, "DROP SUBSCRIPTION s", afterwards);

        assertThatThrownBy(() -> deliver(consumer, 2)).hasMessageContaining("subscription \"s\"");
      }
      assertThatThrownBy(() -> subscription.open(node.sessions)).hasMessageContaining("dropped");
      assertThat(node.rows()).containsExactly("1");
    }
  }

  @Test
  void optionsAreCheckedWhenTheyAreGiven(@TempDir Path folder) throws SQLException {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Connection db = node.connect("preferQueryMode=simple")) {
      node.admitSubscriptions();
      run(db, TABLE, SUBSCRIBE + " WITH (round)");
      Map.of(
              "format avro", "needs either schema or registry",
              "format avro, schema '{'", "schema is invalid",
              "format protobuf, schema 'message A { optional B b = 1; }'", "\"B\" is not defined",
              "format fix", "FIX needs a map",
              "map 'x = y'", "which the table lacks",
              "registry 'https://user:secret@registry.invalid'", "A login goes in",
              "registry 'http://registry.invalid', registry_username 'a', registry_password 'b'",
                  "needs https",
              "start_offset 5", "fixed at CREATE",
              "retry 5", "is unknown",
              "epoch days", "epoch is one of")
          .forEach(
              (options, error) ->
                  assertThatThrownBy(() -> run(db, "ALTER SUBSCRIPTION s SET (" + options + ")"))
                      .hasMessageContaining(error));
      assertThat(Subscription.all(node.state().catalog()).getFirst().mapping().round()).isTrue();
      run(db, "ALTER SUBSCRIPTION s RESET (round)");
      assertThat(Subscription.all(node.state().catalog()).getFirst().mapping().round()).isFalse();
    }
  }

  @Test
  void aSubscriptionOfAnEarlierReleaseKeepsItsRules() {
    Mapping old =
        new Subscription(1, "s", "g", "k:1", "t", "t", List.of("k"), "UTC", Map.of()).mapping();
    assertThat(old.round()).isTrue();
    assertThat(old.unknownFields()).isEqualTo(Mapping.UnknownFields.REJECT);
  }

  private static void deliver(Session consumer, long key) {
    consumer.run(
        () -> {
          consumer.load(
              "MESSAGE", "t", List.of(), _ -> Batches.of(List.of(Batch.of(LongColumn.of(key)))));
          consumer.sync();
        });
  }
}
