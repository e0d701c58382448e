package winnow.cluster.ledger;

import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.catalog.RowFloor;

/**
 * When a table last lost stubs. That takes no sequence number, so one watermark can have had more
 * keys before it than after. It is the catalog property {@code table/ID/stubs-removed}.
 *
 * @param index of its entry
 */
public record StubRemoval(long watermark, long index) {
  private static final String FORGOTTEN = " have been forgotten since";

  public static WinnowException refusal(long watermark, String hint) {
    return new WinnowException(
        RowFloor.EXPIRED, "keys that this read needs at watermark " + watermark + FORGOTTEN, hint);
  }

  public static boolean isRefusal(WinnowException failure) {
    return failure.state().equals(RowFloor.EXPIRED)
        && String.valueOf(failure.getMessage()).endsWith(FORGOTTEN);
  }

  /** Null if none is noted. */
  public static @Nullable StubRemoval last(Catalog catalog, long table) {
    String value = catalog.properties().get(property(table));
    if (value == null) {
      return null;
    }
    int space = value.indexOf(' ');
    return new StubRemoval(
        Long.parseLong(value.substring(0, space)), Long.parseLong(value.substring(space + 1)));
  }

  /** Whether it came after a reader got a watermark from the state with this index. */
  public boolean follows(long readAt, long sinceIndex) {
    return readAt <= watermark && sinceIndex < index;
  }

  static boolean canBeNoted() {
    return ClusterLevel.current() > ClusterLevel.FIRST;
  }

  static LedgerState noted(LedgerState state, long table) {
    return state.with(
        state.catalog().withProperty(property(table), state.watermark() + " " + state.index()));
  }

  private static String property(long table) {
    return "table/" + table + "/stubs-removed";
  }
}
