package winnow.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.View;

/** A view from before 0.5.0 has no zone, and its text must not get that of whoever restores it. */
class ViewTextTest {
  private static final Catalog EMPTY = new Catalog(1, TreePMap.empty(), TreePMap.empty());

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          now() > '2026-01-01'                          ; now() > '2026-01-01'::text::timestamptz
          now() > timestamp with time zone '2026-01-01' ; now() > CAST('2026-01-01'::text AS timestamp with time zone)
          now() = ANY ('{2026-01-01}')                  ; now() = ANY ('{2026-01-01}'::text::timestamptz[])
          now() > '2026-01-01 00:00Z'                   ; now() > '2026-01-01 00:00Z'
          current_date > '2026-01-01'                   ; current_date > '2026-01-01'
          """)
  void itsTimesStayInTheZoneOfEachReader(String written, String shown) {
    List<Field> fields = List.of(new Field("late", Type.BOOL, false));
    View view = new View("v", "SELECT " + written + " AS late", fields, Map.of(), null);

    assertThat(ViewText.current(EMPTY, new Schemas(EMPTY, (_, _) -> null, _ -> 1), view))
        .isEqualToIgnoringWhitespace("SELECT " + shown + " AS late");
  }
}
