package winnow.door.bucket;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Segments.Sums;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.door.backup.BackupCut;
import winnow.door.backup.CountedCut;
import winnow.door.backup.LedgerCut;
import winnow.door.bucket.SavedItem.Kind;
import winnow.door.bucket.SavedItem.Piece;

/**
 * What a checkpoint adds to the one before. That one has every segment that was frozen then, and
 * tails of all other extents. So only those extents, and segments with later rows, are looked at.
 */
final class CheckpointPlan {
  /** An extent that has so many gets one in place of them all. */
  static final int MOST_TAILS = 16;

  /** A checkpoint, and the pages that must be in the bucket before it. */
  record Outcome(StoredCheckpoint checkpoint, List<byte[]> pages) {}

  private final StoredCheckpoint before;
  private final LedgerCut cut;
  private final LedgerState state;
  private final Map<Long, Table> tables = new TreeMap<>();
  private final ListMultimap<Long, Piece> oldTails =
      MultimapBuilder.treeKeys().arrayListValues().build();

  CheckpointPlan(StoredCheckpoint before, LedgerState atCut) {
    this.before = before;
    cut = new LedgerCut(atCut);
    state = cut.shown();
    for (Table table : cut.tables()) {
      if (had(table.id())
          || Storage.coldIn(state, table.id()) > 0
          || !BackupCut.isUnfinished(table)) {
        tables.put(table.id(), table);
      }
    }
    before.tails().forEach(tail -> oldTails.put(tail.extent(), tail));
  }

  private boolean had(long table) {
    return before.listed().containsKey(table);
  }

  /** A table may have had rows before it had a name. */
  private long savedUntil(long table) {
    return had(table) ? before.cut().watermark() : 0;
  }

  /** The tails first, since their logs go soonest, and then the oldest segments. */
  CompletableFuture<List<WantedRows>> wanted(Volumes volumes) {
    List<CompletableFuture<List<WantedRows>>> parts = new ArrayList<>();
    ListMultimap<Long, Long> ended = MultimapBuilder.treeKeys().arrayListValues().build();
    for (long extent : oldTails.keySet()) {
      long table = oldTails.get(extent).getFirst().table();
      if (tables.containsKey(table) && !state.extents().unfrozen().containsKey(extent)) {
        ended.put(table, extent);
      }
    }
    for (long table : tables.keySet()) {
      List<Long> ids = ended.get(table);
      List<Long> old =
          ids.stream().filter(id -> state.extents().mayHaveArchived(table, id)).toList();
      parts.add(
          volumes
              .overlapping(state, table, savedUntil(table), cut.watermark())
              .thenCombine(
                  volumes.segments(state, table, old),
                  (later, archived) -> segments(table, later, ids, archived)));
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                Stream.concat(
                        tails(),
                        parts.stream()
                            .flatMap(part -> part.resultNow().stream())
                            .sorted(Comparator.comparingLong(WantedRows::extent)))
                    .toList());
  }

  private List<WantedRows> segments(
      long table, Collection<Frozen> later, List<Long> ended, Map<Long, Frozen> archived) {
    Map<Long, Frozen> all = new TreeMap<>(archived);
    later.forEach(segment -> all.put(segment.id(), segment));
    ended.forEach(id -> all.computeIfAbsent(id, state.extents().frozenOf(table)::get));
    long floor = state.catalog().floorOf(table).seq();
    return all.values().stream().map(segment -> WantedRows.of(table, segment, floor)).toList();
  }

  private Stream<WantedRows> tails() {
    List<WantedRows> tails = new ArrayList<>();
    for (Extent log : state.extents().unfrozen().values()) {
      List<Piece> old = oldTails.get(log.id());
      int saved = old.isEmpty() ? 0 : old.getLast().endRow();
      if (tables.containsKey(log.table()) && log.rows() > saved) {
        tails.add(WantedRows.of(log, old.size() < MOST_TAILS ? saved : 0, log.rows()));
      }
    }
    return tails.stream();
  }

  /**
   * The checkpoint, once all that was wanted is in the bucket. Call it once.
   *
   * @param times the pages of the timeline that have come since the one before
   */
  Outcome finish(
      long number,
      Bookmark bookmark,
      long millis,
      List<Piece> uploaded,
      List<SavedItem> times,
      String unscrubbed,
      int pageItems) {
    List<Piece> lasting = new ArrayList<>();
    List<Piece> tails = new ArrayList<>();
    sort(uploaded, lasting, tails);
    Map<Long, Sums> listed = new TreeMap<>();
    tables.keySet().forEach(id -> listed.put(id, before.listed().getOrDefault(id, Sums.ZERO)));
    lasting.forEach(
        piece -> listed.computeIfPresent(piece.table(), (_, s) -> s.plus(piece.sums())));

    List<SavedItem> items = new ArrayList<>(lasting);
    items.addAll(times);
    items.addAll(keysOnly());
    items.addAll(gone());
    ItemPage.Grown pages = before.page().plus(items, pageItems);

    Map<Long, UnsavedKeys> unsaved = new TreeMap<>();
    Stream.concat(before.listed().keySet().stream(), before.lacking().stream())
        .forEach(id -> unsaved.put(id, UnsavedKeys.of(before.cut().properties(), id)));
    List<Long> lacking =
        unsaved.entrySet().stream()
            .filter(one -> !tables.containsKey(one.getKey()) && one.getValue().rows() > 0)
            .map(Map.Entry::getKey)
            .toList();
    BackupCut saved = checkedCut(listed, tails, unsaved);
    return new Outcome(
        new StoredCheckpoint(
            number,
            bookmark,
            millis,
            saved,
            tails,
            pages.last(),
            listed,
            lacking,
            unscrubbed,
            before.number() == 0 ? Storage.idIn(state) : before.chain()),
        pages.filled());
  }

  /** A tail lasts if no whole segment will take its place. */
  private void sort(List<Piece> uploaded, List<Piece> lasting, List<Piece> tails) {
    for (Piece piece : uploaded) {
      List<Piece> old = oldTails.removeAll(piece.extent());
      if (piece.kind() == Kind.TAIL) {
        tails.addAll(piece.firstRow() == 0 ? List.of() : old);
        tails.add(piece);
      } else if (piece.kind() == Kind.STUB) {
        lasting.addAll(old);
        Stream.of(piece.after(old)).filter(rest -> rest.rows() > 0).forEach(lasting::add);
      } else {
        lasting.add(piece);
      }
    }
    for (Piece tail : oldTails.values()) {
      boolean isOpen =
          tables.containsKey(tail.table()) && state.extents().unfrozen().containsKey(tail.extent());
      (isOpen ? tails : lasting).add(tail);
    }
  }

  private List<SavedItem> keysOnly() {
    List<SavedItem> ranges = new ArrayList<>();
    for (long table : tables.keySet()) {
      long floor = state.catalog().floorOf(table).seq();
      if (floor > savedUntil(table)) {
        ranges.add(new SavedItem.KeysOnly(table, savedUntil(table), floor));
      }
    }
    return ranges;
  }

  private List<SavedItem.Gone> gone() {
    Catalog then = before.cut().catalog();
    return before.cut().tables().stream()
        .filter(table -> !tables.containsKey(table.id()))
        .map(
            table -> new SavedItem.Gone(table, before.cut().watermark(), then.closedOf(table.id())))
        .toList();
  }

  /** Fails unless each table's pieces add up to what the ledger has counted. */
  private BackupCut checkedCut(
      Map<Long, Sums> listed, List<Piece> tails, Map<Long, UnsavedKeys> unsaved) {
    Map<Long, Sums> open = new TreeMap<>();
    tails.forEach(tail -> open.merge(tail.table(), tail.sums(), Sums::plus));
    Map<Long, Sums> found = new TreeMap<>(listed);
    open.forEach((table, sums) -> found.merge(table, sums, Sums::plus));
    CountedCut counted =
        cut.counted(
                true,
                table ->
                    state.extents().everOf(table.id()).losers()
                        + open.getOrDefault(table.id(), Sums.ZERO).losers())
            .without(table -> !tables.containsKey(table.id()));
    found.forEach(
        (table, sums) -> {
          long numbered = counted.rows().getOrDefault(table, 0L);
          long forgotten = state.extents().archiveOf(table).removed().rows();
          if (sums.rows() > numbered || sums.rows() < numbered - forgotten) {
            throw new WinnowException(
                SqlState.WRONG_STATE,
                "the bucket would have %s rows of the table with id %s, but the ledger numbered %s"
                    .formatted(sums.rows(), table, numbered),
                "Run winnow verify, and set the storage to a new prefix.");
          }
        });
    return counted.having(
        table -> found.getOrDefault(table, Sums.ZERO).rows(),
        table -> found.getOrDefault(table, Sums.ZERO).losers(),
        unsaved,
        state.catalog());
  }
}
