package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Where the rows are. An extent is unfrozen, or among its table's newer segments, or in its
 * archive.
 *
 * @param unfrozen by extent id
 * @param frozen by table id
 * @param archives by table id
 * @param sets follows from {@code frozen} and {@code archives}, so that nobody has to walk them
 */
public record Extents(
    TreePMap<Long, Extent> unfrozen,
    TreePMap<Long, Segments> frozen,
    TreePMap<Long, Archive> archives,
    PMap<List<Integer>, HolderSet> sets) {
  static final Extents EMPTY = new Extents(TreePMap.empty(), TreePMap.empty());

  /** Of segments by table id, and then in order of their ids. */
  public Extents(TreePMap<Long, Extent> unfrozen, Map<Long, ? extends Map<Long, Frozen>> frozen) {
    HashMap<List<Integer>, HolderSet> sets = new HashMap<>();
    TreeMap<Long, Segments> tables = new TreeMap<>();
    frozen.forEach((table, segments) -> tables.put(table, index(segments.values(), sets)));
    this(unfrozen, TreePMap.from(tables), TreePMap.empty(), HashTreePMap.from(sets));
  }

  static Extents fromWire(StoredExtents.Whole stored) {
    Extents rest = stored.rest().current();
    PMap<List<Integer>, HolderSet> sets = rest.sets;
    for (Archive archive : stored.archives().values()) {
      for (PlacementGroup placementGroup : archive.placementGroups().values()) {
        sets = plus(sets, placementGroup.holders(), placementGroup.sums());
      }
    }
    return new Extents(rest.unfrozen, rest.frozen, stored.archives(), sets);
  }

  StoredExtents.Whole toWire() {
    return new StoredExtents.Whole(StoredExtents.Paged.of(this), archives);
  }

  /**
   * A table's newer segments only: {@link Volumes} finds all. The same object is returned until
   * they change.
   */
  public Segments frozenOf(long table) {
    return frozen.getOrDefault(table, Segments.EMPTY);
  }

  /** The same, less its {@link ForgottenStubs}. */
  Segments unforgottenOf(long table) {
    List<Long> ids =
        archiveOf(table).forgotten().stream().flatMap(stubs -> stubs.ids().stream()).toList();
    return ids.isEmpty() ? frozenOf(table) : frozenOf(table).minus(ids);
  }

  public Archive archiveOf(long table) {
    return archives.getOrDefault(table, Archive.EMPTY);
  }

  /** Of all of a table's segments. */
  public Segments.Sums sumsOf(long table) {
    return frozenOf(table).sums().plus(archiveOf(table).sums());
  }

  /** The same, with the stubs that have been removed. */
  public Segments.Sums everOf(long table) {
    return sumsOf(table).plus(archiveOf(table).removed());
  }

  /** One more than the highest number in any of a table's extents, or 0. */
  long endSeqOf(long table) {
    long end = Math.max(frozenOf(table).endSeq(), archiveOf(table).endSeq());
    for (Extent log : unfrozen.values()) {
      if (log.table() == table && log.rows() > 0) {
        end = Math.max(end, log.seqs().seqAt(log.rows() - 1) + 1);
      }
    }
    return end;
  }

  /** The lowest number in any extent or stub, or the greatest long if there is none. */
  long firstSeq() {
    return Streams.concat(
            frozen.values().stream().mapToLong(Segments::firstSeq),
            archives.values().stream().mapToLong(Archive::firstSeq),
            unfrozen.values().stream()
                .filter(log -> log.rows() > 0)
                .mapToLong(log -> log.seqs().seqAt(0)))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether, if a table has such an extent at all, it is in the archive. */
  public boolean mayHaveArchived(long table, long extent) {
    return extent <= archiveOf(table).lastId()
        && !unfrozen.containsKey(extent)
        && !frozenOf(table).containsKey(extent);
  }

  /** Every set of holders that has a segment. */
  public Collection<HolderSet> holderSets() {
    return sets.values();
  }

  Extents with(Extent extent) {
    return new Extents(unfrozen.plus(extent.id(), extent), frozen, archives, sets);
  }

  Extents with(long table, Frozen segment) {
    Frozen old = frozenOf(table).get(segment.id());
    var others = old == null ? sets : plus(sets, old.holders(), Segments.Sums.of(old).negated());
    var all = plus(others, segment.holders(), Segments.Sums.of(segment));
    Frozen sharing = segment.withHolders(requireNonNull(all.get(segment.holders())).holders());
    return new Extents(
        unfrozen.minus(segment.id()),
        frozen.plus(table, frozenOf(table).plus(sharing)),
        archives,
        all);
  }

  /** With an archive that has taken over the segments of these ascending ids. */
  Extents archived(long table, List<Long> ids, Archive archive) {
    return new Extents(
        unfrozen,
        frozen.plus(table, frozenOf(table).minus(ids)),
        archives.plus(table, archive),
        sets);
  }

  Extents moved(long table, PlacementGroup placementGroup, List<Integer> holders) {
    return new Extents(
        unfrozen,
        frozen,
        archives.plus(table, archiveOf(table).with(placementGroup.withHolders(holders))),
        plus(
            plus(sets, placementGroup.holders(), placementGroup.sums().negated()),
            holders,
            placementGroup.sums()));
  }

  Extents withForgotten(long table, Stream<ForgottenStubs> all) {
    return new Extents(
        unfrozen, frozen, archives.plus(table, archiveOf(table).withForgotten(all.toList())), sets);
  }

  Extents without(long table, List<Frozen> stubs) {
    PMap<List<Integer>, HolderSet> left = sets;
    Segments.Sums sums = Segments.Sums.ZERO;
    for (Frozen stub : stubs) {
      left = plus(left, stub.holders(), Segments.Sums.of(stub).negated());
      sums = sums.plus(Segments.Sums.of(stub));
    }
    Segments rest = frozenOf(table).minus(stubs.stream().map(Frozen::id).toList());
    return new Extents(
        unfrozen,
        frozen.plus(table, rest),
        archives.plus(table, archiveOf(table).counting(sums)),
        left);
  }

  Extents without(Volume volume, List<PlacementGroup> shares) {
    Archive archive = archiveOf(volume.table());
    PMap<List<Integer>, HolderSet> left = sets;
    for (PlacementGroup share : shares) {
      List<Integer> holders = requireNonNull(archive.placementGroups().get(share.id())).holders();
      left = plus(left, holders, share.sums().negated());
    }
    return new Extents(
        unfrozen, frozen, archives.plus(volume.table(), archive.without(volume, shares)), left);
  }

  Extents without(Extent extent) {
    return new Extents(unfrozen.minus(extent.id()), frozen, archives, sets);
  }

  /** Closes an extent. One that has no rows is forgotten. */
  Extents close(Extent extent) {
    return extent.storedRows() == 0 ? without(extent) : with(extent.close());
  }

  /** Forgets a dropped table's rows, apart from extents that still await their verdicts. */
  Extents drop(long table, long watermark) {
    PMap<List<Integer>, HolderSet> left = sets;
    for (Frozen segment : frozenOf(table).values()) {
      left = plus(left, segment.holders(), Segments.Sums.of(segment).negated());
    }
    for (PlacementGroup placementGroup : archiveOf(table).placementGroups().values()) {
      left = plus(left, placementGroup.holders(), placementGroup.sums().negated());
    }
    Extents rest = new Extents(unfrozen, frozen.minus(table), archives.minus(table), left);
    for (Extent extent : unfrozen.values()) {
      if (extent.table() == table) {
        rest = extent.isCovered(watermark) ? rest.without(extent) : rest.close(extent);
      }
    }
    return rest;
  }

  /** All segments of a set share one list of its holders. */
  private static Segments index(Collection<Frozen> table, Map<List<Integer>, HolderSet> sets) {
    List<Frozen> segments = new ArrayList<>(table.size());
    for (Frozen segment : table) {
      HolderSet set =
          sets.compute(
              segment.holders(),
              (_, old) -> plus(old, segment.holders(), Segments.Sums.of(segment)));
      segments.add(segment.withHolders(set.holders()));
    }
    return Segments.of(segments);
  }

  private static HolderSet plus(
      @Nullable HolderSet set, List<Integer> holders, Segments.Sums sums) {
    return set == null
        ? new HolderSet(holders, sums)
        : new HolderSet(set.holders(), set.sums().plus(sums));
  }

  private static PMap<List<Integer>, HolderSet> plus(
      PMap<List<Integer>, HolderSet> sets, List<Integer> holders, Segments.Sums sums) {
    HolderSet set = plus(sets.get(holders), holders, sums);
    return set.sums().segments() == 0 ? sets.minus(holders) : sets.plus(set.holders(), set);
  }

  /**
   * A bound on how many of a table's rows and stubs are numbered in {@code [from, to)}. A segment
   * that reaches into the range counts whole, and so does the archive.
   */
  public long mostRows(long table, long from, long to) {
    Archive archive = archiveOf(table);
    long rows = archive.search(all -> all.overlaps(from, to)).isEmpty() ? 0 : archive.sums().rows();
    for (Frozen segment : frozenOf(table).overlapping(from, to)) {
      rows += segment.rows();
    }
    for (Extent log : unfrozen().values()) {
      rows += log.table() == table ? log.seqs().rowsBelow(to) - log.seqs().rowsBelow(from) : 0;
    }
    return rows;
  }

  /** Whether any row of a table is numbered from the watermark on, or awaits its number. */
  boolean hasRowsFrom(long table, long watermark) {
    return unfrozen().values().stream()
            .anyMatch(log -> log.table() == table && !log.isCovered(watermark))
        || frozenOf(table).endSeq() > watermark
        || archiveOf(table).volumes().stream()
            .anyMatch(volume -> volume.bounds().endSeq() > watermark);
  }
}
