package winnow.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.View;

/** A view from before 0.5.0 has no zone, so whoever makes it anew must choose one. */
class ViewTextTest {
  private static final Catalog EMPTY = new Catalog(1, TreePMap.empty(), TreePMap.empty());

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          now() > '2026-01-01'                          ; true
          now() > timestamp with time zone '2026-01-01' ; true
          now() = ANY ('{2026-01-01}')                  ; true
          now() > '2026-01-01 00:00Z'                   ; false
          current_date > '2026-01-01'                   ; false
          """)
  void itIsShownAsWrittenAndRefusedIfAZoneMatters(String written, boolean matters) {
    List<Field> fields = List.of(new Field("late", Type.BOOL, false));
    View view =
        new View(
            1, "v", Revision.NONE, "SELECT " + written + " AS late", fields, Map.of(), null, false);
    Catalog catalog = EMPTY.with(view);
    Schemas schemas = new Schemas(catalog, (_, _) -> null, _ -> 1);

    assertThat(ViewText.current(catalog, schemas, view)).isEqualTo(view.sql());
    if (matters) {
      assertThatThrownBy(() -> Planner.plan(schemas, "TABLE v", List.of()))
          .hasMessageContaining("whose zone is not known");
    } else {
      assertThat(Planner.plan(schemas, "TABLE v", List.of()).fields()).isEqualTo(fields);
    }
  }
}
