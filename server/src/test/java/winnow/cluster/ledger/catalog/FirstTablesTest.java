package winnow.cluster.ledger.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.KnownBug;

/** A table that was made before the cluster's first row has its name from watermark 0. */
class FirstTablesTest {
  private static final long TABLE = 7;

  private final NameHistory made = NameHistory.NONE.given("t", TABLE, 0);

  @Test
  void itsBirthIsKnown() {
    assertThat(CatalogPast.NONE.with(made).hasBirthOf(TABLE)).isTrue();
  }

  /** Its record then equals that of a table from before 0.6.0 which was renamed later. */
  @Test
  void itsBirthIsStillKnownAfterARename() {
    CatalogPast renamed = CatalogPast.NONE.with(made.freed("t", TABLE, 5).given("u", TABLE, 5));

    KnownBug.shows(
        "its birth", () -> assertThat(renamed.hasBirthOf(TABLE)).as("its birth").isTrue());
  }
}
