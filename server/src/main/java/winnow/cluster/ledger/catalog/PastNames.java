package winnow.cluster.ledger.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.NameHistory.Meaning;

/**
 * Resolves names as they were at a watermark. A name that was unknown then means what it does
 * today, unless it has meant something else in between: a query may have been answered by that, and
 * must never get a second answer.
 */
public record PastNames(Catalog catalog, PastNames.Moment moment) {
  /**
   * A watermark that is read.
   *
   * @param chosen whether {@code winnow.as_of} chose it. If not, it is a transaction's. That writes
   *     by today's names, so a name that now means something else is a conflict.
   */
  public record Moment(long watermark, boolean chosen) {
    public static final Moment NOW = new Moment(Long.MAX_VALUE, false);
  }

  /**
   * A name for the column at a position.
   *
   * @param later whether it was given after the watermark. Such a name is no part of {@code *}, and
   *     counts only where no other fits. It is listed once for each column that has had it.
   */
  public record ColumnName(String name, int position, boolean later) {}

  /** Today's name of the table or view that had this one; null if there is none. */
  public @Nullable String relation(String name) {
    Long today = Relations.id(catalog, name);
    List<Meaning> meanings = past().names().from(name, moment.watermark);
    if (meanings.isEmpty() || meanings.getFirst().isOpen()) {
      return today == null ? null : name;
    }
    Meaning then = meanings.getFirst();
    String renamed = Relations.name(catalog, then.target());
    if (today == null
        || today == then.target()
        || (renamed != null && moment.chosen && then.from() <= moment.watermark)) {
      return renamed;
    }
    throw refusal("relation", name, namedSince(catalog, name));
  }

  /** The first watermark at which the name of a table or view meant what it does today. */
  public static long namedSince(Catalog catalog, String name) {
    List<Meaning> all = catalog.objects().past().names().from(name, 0);
    return all.isEmpty()
        ? 0
        : all.getLast().isOpen() ? all.getLast().from() : all.getLast().until();
  }

  /**
   * The first watermark at which the name that a relation had at some watermark meant nothing else,
   * or 0 if it never had.
   */
  public static long replacedAt(Catalog catalog, long id, String todaysName, long watermark) {
    CatalogPast past = catalog.objects().past();
    String name =
        namedSince(catalog, todaysName) <= watermark
            ? todaysName
            : past.names().nameAt(id, watermark).orElse(todaysName);
    List<Meaning> others = new ArrayList<>(past.names().from(name, 0));
    long madeAt = past.of(id).firstWatermark();
    boolean isFirstName = others.stream().anyMatch(one -> one.isOpen() && one.from() == madeAt);
    others.removeIf(one -> one.isOpen() || one.target() == id || one.until() > watermark);
    // A table that was made with rows has a meaning before it that only keeps readers out.
    // Once the name has been freed, that may have been joined with a real one.
    if (isFirstName && !others.isEmpty() && others.getLast().until() == madeAt) {
      others.removeLast();
    }
    return others.isEmpty() ? 0 : others.getLast().until();
  }

  /** See {@link RelationPast#firstWatermark}. */
  public void requireReadable(long relation, String name) {
    long first = past().of(relation).firstWatermark();
    if (moment.watermark < first) {
      throw refusal("relation", name, first);
    }
  }

  /** See {@link RelationPast#reusedColumns}. */
  public void requireReadable(Table table, int column) {
    long first = past().of(table.id()).reusedColumns().getOrDefault(column, 0L);
    if (moment.watermark < first) {
      throw refusal("column", table.name() + "." + table.fields().get(column).name(), first);
    }
  }

  /** The type that a column had. All its values below the watermark are of that. */
  public Type typeOf(Table table, int column) {
    for (RelationPast.FormerType former : past().of(table.id()).formerTypes()) {
      if (former.position() == column && moment.watermark < former.until()) {
        return former.type();
      }
    }
    return table.fields().get(column).type();
  }

  /** In the order of their positions. */
  public List<ColumnName> columns(Table table) {
    NameHistory history = past().of(table.id()).columns();
    List<ColumnName> names = new ArrayList<>();
    for (int at = 0; at < table.fields().size(); at++) {
      String name = table.fields().get(at).name();
      if (!table.fields().get(at).isDropped() && history.from(name, moment.watermark).isEmpty()) {
        names.add(new ColumnName(name, at, false));
      }
    }
    for (String name : history.byName().keySet()) {
      names.addAll(columns(table, name, history.from(name, moment.watermark)));
    }
    names.sort(Comparator.comparingInt(ColumnName::position));
    BitSet seen = new BitSet();
    for (ColumnName column : names) {
      // Only a transaction's own rename, of a column that another has renamed, gives it two names.
      if (!column.later && seen.get(column.position)) {
        throw refusal("column", table.name() + "." + column.name, past().lastChange());
      }
      seen.set(column.position, seen.get(column.position) || !column.later);
    }
    return names;
  }

  private List<ColumnName> columns(Table table, String name, List<Meaning> meanings) {
    if (meanings.isEmpty()) {
      return List.of();
    }
    int today = table.indexOf(name);
    boolean later = meanings.getFirst().from() > moment.watermark;
    List<ColumnName> found =
        (later ? meanings : meanings.subList(0, 1))
            .stream()
                .filter(one -> one.isOpen() || one.target() != NameHistory.GONE)
                .map(one -> new ColumnName(name, one.isOpen() ? today : (int) one.target(), later))
                .filter(column -> column.position >= 0)
                .distinct()
                .toList();
    if (!moment.chosen && today >= 0 && found.stream().anyMatch(one -> one.position != today)) {
      throw refusal("column", table.name() + "." + name, past().lastChange());
    }
    return found;
  }

  private CatalogPast past() {
    return catalog.objects().past();
  }

  private WinnowException refusal(String kind, String name, long firstWatermark) {
    String what = "\"" + name + "\" was made after watermark " + moment.watermark;
    return moment.chosen
        ? new WinnowException(
            SqlState.INVALID_PARAMETER,
            kind + " " + what,
            "It can be read from watermark " + firstWatermark + " on.")
        : Conflicts.conflict(what);
  }
}
