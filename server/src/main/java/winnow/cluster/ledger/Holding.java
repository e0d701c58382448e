package winnow.cluster.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What each holder of an extent must have, whichever its form.
 *
 * @param checksum the segment's, or 0 for a log
 */
public record Holding(
    long table, long extent, Form form, int rows, long checksum, List<Integer> holders) {
  public enum Form {
    OPEN_LOG,
    CLOSED_LOG,
    SEGMENT
  }

  /** Null if the ledger has forgotten the extent, or has yet to open it. */
  public static @Nullable Holding find(LedgerState state, long table, long extent) {
    Extent log = state.extents().unfrozen().get(extent);
    if (log != null) {
      return of(log);
    }
    Frozen segment = state.extents().frozenOf(table).get(extent);
    return segment == null ? null : of(table, segment);
  }

  public static void forEach(LedgerState state, Consumer<Holding> action) {
    state.extents().unfrozen().values().forEach(log -> action.accept(of(log)));
    state
        .extents()
        .frozen()
        .forEach((table, all) -> all.values().forEach(one -> action.accept(of(table, one))));
  }

  public boolean isSegment() {
    return form == Form.SEGMENT;
  }

  /** The command that hands this to other holders, unless it has changed meanwhile. */
  public Command moveTo(List<Integer> others) {
    return new ExtentCommand.Move(table, extent, isSegment(), holders, others);
  }

  public static Holding of(Extent log) {
    Form form = log.closed() ? Form.CLOSED_LOG : Form.OPEN_LOG;
    return new Holding(log.table(), log.id(), form, log.rows(), 0, log.holders());
  }

  public static Holding of(long table, Frozen segment) {
    return new Holding(
        table, segment.id(), Form.SEGMENT, segment.rows(), segment.checksum(), segment.holders());
  }
}
