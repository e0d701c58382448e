package winnow.cluster.ledger;

import com.google.common.base.Splitter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The latest word of a running backup that it still reads at a watermark. Each one starts anew the
 * grace of the rows that have expired since.
 *
 * @param index tells it from the one before
 */
public record RowHold(long watermark, long index) {
  private static final String PROPERTY = "expiry/hold";

  public static @Nullable RowHold in(Catalog catalog) {
    String text = catalog.properties().get(PROPERTY);
    if (text == null) {
      return null;
    }
    List<String> parts = Splitter.on(',').splitToList(text);
    return new RowHold(Long.parseLong(parts.getFirst()), Long.parseLong(parts.getLast()));
  }

  /** Blocks until the ledger has it. It takes no entry unless some floor has risen since. */
  public static void renew(Ledger ledger, long watermark) {
    LedgerState state = ledger.state();
    if (state.catalog().objects().lifetimes().values().stream()
        .anyMatch(lifetime -> lifetime.floor().since() > watermark)) {
      WinnowException.await(
          ledger.propose(
              new CatalogCommand.SetProperty(PROPERTY, watermark + "," + state.index())));
    }
  }
}
