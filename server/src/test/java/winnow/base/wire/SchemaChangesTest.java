package winnow.base.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Request;
import winnow.base.wire.schema.Sections;

/** Which changes to a released schema {@link SchemaTest} lets through. */
class SchemaChangesTest {
  private static final String RELEASED =
      """
      stored log
        7 a.Event
      message a.Ask
        99 a.Ask a.Side
      record a.Ask
      choice a.Event
        1 a.Order
      enum a.Side
        1 BUY
      record a.Order
        1 id long
        2 tags List<String>
        3 note String?
        4 -
      """;

  record Moved(int added, long id) implements Request<Boolean> {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.             | b.c.
          1 id long      | 1 key long was id
          1 id long      | 1 -
          4 -            | 4 -;  5 size int since 2;  6 sizes List<int> since 2;  7 side a.Side? since 2
          4 -            | 4 -;  1000 size int
          1 a.Order      | 1 a.Order;  2 a.Ask since 2
          1 BUY          | 1 BUY;  2 SELL since 2
          7 a.Event      | 8 a.Event since 2
          record a.Order | forms a.Order;  1 a.Old;  2 a.Order since 2;record a.Order;record a.Old
          """)
  void aCompatibleChangePasses(String from, String to) {
    assertThat(problems(from, to)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 id long      | 5 id long since 2    | id, is gone
          1 id long      | 1 key long           | was id
          1 id long      | 1 id int             | had type long
          1 id long      | 1 id long?           | reads differently
          List<String>   | List<byte[]>         | had type String
          List<String>   | List<String>?        | reads differently
          note String?   | note String          | reads differently
          4 -            | 4 size int           | was -
          4 -            | 4 -;  5 name String since 2 | new field name
          1 a.Order      | 1 -                  | Order, is gone
          1 a.Order      | 1 a.Ask;  2 a.Order since 2 | was Order
          1 BUY          | 1 SELL;  2 BUY since 2 | was BUY
          99 a.Ask a.Side | 98 a.Ask a.Side since 2 | message a.Ask is gone
          a.Ask a.Side   | a.Ask int            | the answer to a.Ask
          stored log;  7 a.Event | stored journal;  7 a.Event since 2 | nothing reads version 7 of log
          record a.Order | forms a.Order;  2 a.Order since 2;record a.Order | form 1 of a.Order is gone
          4 -            | 4 -;  5 size int     | 5 of a.Order is new, so it needs a level above 1
          1 a.Order      | 1 a.Order;  2 a.Ask  | 2 of a.Event is new
          1 BUY          | 1 BUY;  2 SELL       | 2 of a.Side is new
          7 a.Event      | 8 a.Event            | 8 of log is new
          record a.Ask   | message a.Tell;  5 a.Tell;record a.Ask | 5 of a.Tell is new
          record a.Order | forms a.Order;  1 a.Old;  2 a.Order;record a.Order;record a.Old | 2 of a.Order is new
          """)
  void anIncompatibleChangeIsNamed(String from, String to, String problem) {
    assertThat(problems(from, to)).singleElement().asString().contains(problem);
  }

  @Test
  void aClassThatMovesKeepsItsNumbersAndOnlyWhatIsNewGetsTheLevel() {
    String before = "message a.Moved\n  99 a.Moved boolean\nrecord a.Moved\n  4 id long\n  5 -\n";
    SchemaFiles after =
        new SchemaFiles(Map.of("a.schema", before)).updated(List.of(Moved.class), 3);

    assertThat(after.texts()).containsOnlyKeys("base.wire.schema");
    assertThat(after.texts().get("base.wire.schema"))
        .contains(
            "  99 base.wire.SchemaChangesTest$Moved",
            "  4 id long\n  5 -\n  6 added int since 3\n");
  }

  /** A semicolon ends a line. */
  private static List<String> problems(String from, String to) {
    String before = from.replace(';', '\n');
    assertThat(RELEASED).contains(before);
    Sections released = SchemaFiles.parse(RELEASED);
    Sections changed = SchemaFiles.parse(RELEASED.replace(before, to.replace(';', '\n')));
    return Incompatibilities.since(released, 1, changed);
  }
}
