package winnow.cluster.ledger;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What each holder of an extent must have, whichever its form, or each holder of a placement group.
 *
 * @param checksum the segment's, a placement group's digest, or 0 for a log
 */
public record Holding(
    long table, long extent, Form form, int rows, long checksum, List<Integer> holders) {
  public enum Form {
    OPEN_LOG,
    CLOSED_LOG,
    SEGMENT,
    PLACEMENT_GROUP
  }

  /** Null if the ledger has forgotten or archived the extent, or has yet to open it. */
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
    state
        .extents()
        .archives()
        .forEach(
            (table, all) ->
                all.placementGroups()
                    .values()
                    .forEach(placementGroup -> action.accept(of(table, placementGroup))));
  }

  public boolean isSegment() {
    return form == Form.SEGMENT;
  }

  /** Whether it is a segment or a placement group. */
  public boolean isFrozen() {
    return form == Form.SEGMENT || form == Form.PLACEMENT_GROUP;
  }

  /** The same extent or placement group in another state, or null. */
  public @Nullable Holding in(LedgerState state) {
    if (form != Form.PLACEMENT_GROUP) {
      return find(state, table, extent);
    }
    PlacementGroup placementGroup = state.extents().archiveOf(table).placementGroups().get(extent);
    return placementGroup == null ? null : of(table, placementGroup);
  }

  /** Whether it or its table is gone from a later state, so that nobody needs a copy any more. */
  public boolean isDroppedIn(LedgerState state) {
    Archive archive = state.extents().archiveOf(table);
    boolean removed =
        isFrozen()
            && archive.removed().segments() > 0
            && (form == Form.PLACEMENT_GROUP
                ? extent <= archive.lastId() && find(state, table, extent) == null
                : extent <= state.index())
            && !archive.spans(extent);
    return in(state) == null
        && (removed
            || (state.catalog().table(table) == null && archive.placementGroups().isEmpty()));
  }

  /** The command that hands this to other holders, unless it has changed meanwhile. */
  public Command moveTo(List<Integer> others) {
    return form == Form.PLACEMENT_GROUP
        ? new ArchiveCommand.MovePlacementGroup(table, extent, checksum, holders, others)
        : new ExtentCommand.Move(table, extent, isSegment(), holders, others);
  }

  public static Holding of(Extent log) {
    Form form = log.closed() ? Form.CLOSED_LOG : Form.OPEN_LOG;
    return new Holding(log.table(), log.id(), form, log.storedRows(), 0, log.holders());
  }

  public static Holding of(long table, PlacementGroup placementGroup) {
    return new Holding(
        table,
        placementGroup.id(),
        Form.PLACEMENT_GROUP,
        Ints.saturatedCast(placementGroup.sums().rows()),
        placementGroup.digest(),
        placementGroup.holders());
  }

  public static Holding of(long table, Frozen segment) {
    return new Holding(
        table, segment.id(), Form.SEGMENT, segment.rows(), segment.checksum(), segment.holders());
  }
}
