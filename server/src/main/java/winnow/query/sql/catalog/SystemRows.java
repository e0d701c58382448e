package winnow.query.sql.catalog;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import winnow.base.row.Batches;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.View;
import winnow.query.exec.Execution;
import winnow.query.plan.Plan;
import winnow.query.sql.Schemas;

/**
 * The system tables as one execution of a query sees them.
 *
 * @param tables by {@code schema.name}
 * @param shown gives the part of a catalog that its user may see
 * @param mayRead tells by its id whether that user may read a table whole
 */
public record SystemRows(
    Map<String, SystemTable> tables,
    LedgerState state,
    UnaryOperator<Catalog> shown,
    LongPredicate mayRead,
    Schemas whole) {
  private static final Set<String> DEFINITIONS =
      Identifiers.words(
          "columns table_options roles views view_columns view_reads grants privileges changes"
              + " _tables _views _classes _attributes");

  /**
   * These must tell why there is no majority. They name no object unless a linearizable read of
   * their own has confirmed the catalog.
   */
  private static final Set<String> ABOUT_NODES =
      Identifiers.words("nodes stops coverage key_ranges meters pg_stat_activity");

  /** Whether it needs a linearizable read, lest it show a name that a REVOKE has hidden. */
  public static boolean listsNames(Plan operator) {
    return operator instanceof Plan.SystemScan scan && !ABOUT_NODES.contains(scan.name());
  }

  /** Definitions go with a watermark. Other listings are shown also while that stands still. */
  public static boolean needsWatermark(Plan.SystemScan scan) {
    return DEFINITIONS.contains(scan.name());
  }

  public static boolean listsTables(Plan operator) {
    return operator instanceof Plan.SystemScan scan && scan.name().equals("tables");
  }

  /** A bound plan with the same rows, whose system scans leave out what cannot matter. */
  public Plan narrowed(Plan plan, Execution execution) {
    return new ScanNarrowing(this, execution).narrow(plan);
  }

  public Batches open(Plan.SystemScan scan) {
    SystemTable table = tableOf(scan);
    if (table.isPublic()) {
      return table.rows(state, whole, mayRead);
    }
    // Hiding relations from a user takes time for each, and the list of roles needs none.
    List<String> relations = scan.name().equals("roles") ? List.of() : scan.relations();
    Catalog asked = relations == null ? state.catalog() : only(relations);
    return table.rows(state.with(shown.apply(asked)), whole, mayRead);
  }

  SystemTable tableOf(Plan.SystemScan scan) {
    return requireNonNull(tables.get(scan.schema() + "." + scan.name()));
  }

  /** How a view's text is shown depends on whether its user sees what it reads, so that stays. */
  private Catalog only(List<String> relations) {
    Catalog all = state.catalog();
    Set<String> kept = new HashSet<>(relations);
    for (String name : relations) {
      View view = all.views().get(name);
      if (view != null) {
        view.reads().values().forEach(source -> kept.add(source.name(all)));
      }
    }
    return Relations.only(all, kept);
  }
}
