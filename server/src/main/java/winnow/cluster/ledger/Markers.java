package winnow.cluster.ledger;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Catalog;

/** The rows by which changes of names take their numbers. They count as no winners. */
public final class Markers {
  /** Where the markers end that the watermark had not passed when the last of them was numbered. */
  private static final String LATEST = "markers/latest";

  private Markers() {}

  /** A marker lies in a table that is never published, and that its commit drops last. */
  static boolean isAmong(List<CatalogCommit.Step> steps, Catalog before) {
    if (steps.isEmpty() || !(steps.getLast().command() instanceof CatalogCommand.DropTable drop)) {
      return false;
    }
    Table table = before.table(drop.table());
    return table != null
        && Catalog.isStaged(table)
        && !CatalogCommit.relations(steps.subList(0, steps.size() - 1)).contains(table.id());
  }

  static Catalog withOneMore(Catalog catalog, long watermark, long endSeq) {
    String latest =
        Stream.concat(above(catalog, watermark), Stream.of(Long.toString(endSeq)))
            .collect(joining(","));
    return catalog
        .withProperty(Restoration.UNUSED, Long.toString(Restoration.unusedNumbers(catalog) + 1))
        .withProperty(LATEST, latest);
  }

  /** How many of the {@linkplain Restoration#unusedNumbers unused numbers} are not yet covered. */
  public static long uncovered(LedgerState state) {
    return above(state.catalog(), state.watermark()).count();
  }

  private static Stream<String> above(Catalog catalog, long watermark) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(catalog.properties().getOrDefault(LATEST, ""))
        .filter(end -> Long.parseLong(end) > watermark);
  }
}
