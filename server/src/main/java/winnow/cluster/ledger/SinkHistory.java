package winnow.cluster.ledger;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameHistory;

/**
 * What a later sink must know to go on in the target of an earlier one. It is kept in catalog
 * properties, which outlast the sinks and go with their table.
 *
 * <ul>
 *   <li>{@code sinks/TABLE/had}: the table has had a sink.
 *   <li>{@code sinks/TABLE/left/TARGET}: the highest position that a dropped sink gave a target.
 *   <li>{@code sinks/TABLE/from/SOURCE/NUMBER}: a {@link Copy} from a table that has had a sink.
 *   <li>{@code sinks/TABLE/after/SOURCE}: a sink of the table has gone on in the source's target.
 * </ul>
 */
public final class SinkHistory {
  private static final String PREFIX = "sinks/";

  /**
   * The rows that one transaction has copied from one table into another.
   *
   * @param endSeq they are all numbered below this
   * @param sourceEndSeq so are the source's rows that they were made of
   */
  public record Copy(long rows, long endSeq, long sourceEndSeq) {
    /** One that is under way, whose outcome nobody learnt, or that may have other rows too. */
    public static final Copy UNKNOWN = new Copy(-1, -1, -1);

    /** The number of all that will stay unknown. */
    public static final long FOR_GOOD = 0;

    /** Under a number that no other transaction uses for these two tables. */
    public CatalogCommand storing(long table, long source, long number) {
      return new CatalogCommand.SetProperty(
          from(table, source) + number, rows + " " + endSeq + " " + sourceEndSeq);
    }

    public static CatalogCommand removal(long table, long source, long number) {
      return new CatalogCommand.SetProperty(from(table, source) + number, null);
    }

    private static Copy parse(String text) {
      List<Long> numbers = Splitter.on(' ').splitToStream(text).map(Long::valueOf).toList();
      return new Copy(numbers.get(0), numbers.get(1), numbers.get(2));
    }
  }

  private SinkHistory() {}

  public static boolean owns(String property) {
    return property.startsWith(PREFIX);
  }

  static Catalog withSinkOf(Catalog catalog, long table) {
    return catalog.withProperty(of(table) + "had", "");
  }

  static Catalog withDropped(Catalog catalog, StoredSink sink) {
    long table = sink.settings().table();
    String target = sink.progress().targetId();
    if (target.isEmpty() || catalog.table(table) == null) {
      return catalog;
    }
    long highest = Math.max(sink.progress().pending(), highestGiven(catalog, table, target));
    return catalog.withProperty(of(table) + "left/" + target, Long.toString(highest));
  }

  static Catalog without(Catalog catalog, long table) {
    Map<String, String> its = catalog.properties(of(table));
    return its.isEmpty()
        ? catalog
        : catalog.withProperties(catalog.properties().minusAll(its.keySet()));
  }

  /** The highest position that the table's dropped sinks have given this target, or -1. */
  public static long highestGiven(Catalog catalog, long table, String targetId) {
    return Long.parseLong(catalog.properties().getOrDefault(of(table) + "left/" + targetId, "-1"));
  }

  /** The tables whose targets may have rows of this one: itself, and those that it copies. */
  public static Set<Long> originsOf(Catalog catalog, long table) {
    Set<Long> origins = new TreeSet<>();
    if (catalog.properties().containsKey(of(table) + "had")) {
      origins.add(table);
    }
    for (long source : sourcesOf(catalog, table)) {
      if (!hasGoneOnAfter(catalog, table, source)) {
        origins.add(source);
      }
    }
    return origins;
  }

  /** The tables of which this one has a {@link Copy}. */
  public static Set<Long> sourcesOf(Catalog catalog, long table) {
    Set<Long> sources = new TreeSet<>();
    String prefix = of(table) + "from/";
    for (String name : catalog.properties(prefix).keySet()) {
      sources.add(Long.parseLong(name.substring(prefix.length(), name.lastIndexOf('/'))));
    }
    return sources;
  }

  public static List<Copy> copies(Catalog catalog, long table, long source) {
    return catalog.properties(from(table, source)).values().stream().map(Copy::parse).toList();
  }

  public static boolean staysUnknown(Catalog catalog, long table, long source) {
    return catalog.properties().containsKey(from(table, source) + Copy.FOR_GOOD);
  }

  public static CatalogCommand goingOnAfter(long table, long source) {
    return new CatalogCommand.SetProperty(of(table) + "after/" + source, "");
  }

  private static boolean hasGoneOnAfter(Catalog catalog, long table, long source) {
    return catalog.properties().containsKey(of(table) + "after/" + source);
  }

  /**
   * Whether a sink of the table may have taken over a target with the source's rows, directly or
   * through other tables that had this name or another of the table's. Of a dropped table that is
   * no longer known.
   */
  public static boolean mayHaveInherited(Catalog catalog, long table, String name, long source) {
    boolean mayHaveGoneOn =
        catalog.table(table) == null || !catalog.properties(of(table) + "after/").isEmpty();
    return hasGoneOnAfter(catalog, table, source)
        || (mayHaveGoneOn && sharesAName(catalog, table, name, source));
  }

  /** Whether the source has had this name, or another of the table's. */
  public static boolean sharesAName(Catalog catalog, long table, String name, long source) {
    NameHistory names = catalog.objects().past().names();
    return Stream.concat(Stream.of(name), names.namesOf(table))
        .anyMatch(its -> names.hasMeant(its, source));
  }

  /** A number, at most the watermark, below which lie all of a table's rows below the watermark. */
  public static long endOfRows(LedgerState state, long table, long watermark) {
    if (state.catalog().table(table) == null) {
      return watermark;
    }
    Extents extents = state.extents();
    long end = extents.frozenOf(table).endSeq();
    for (Volume volume : extents.archiveOf(table).volumes()) {
      end = Math.max(end, volume.bounds().endSeq());
    }
    for (Extent log : extents.unfrozen().values()) {
      int rows = log.table() == table ? log.seqs().rowsBelow(watermark) : 0;
      end = rows == 0 ? end : Math.max(end, log.seqs().seqAt(rows - 1) + 1);
    }
    return Math.min(end, watermark);
  }

  private static String from(long table, long source) {
    return of(table) + "from/" + source + "/";
  }

  private static String of(long table) {
    return PREFIX + table + "/";
  }
}
