package winnow.door.session.transaction;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkHistory;
import winnow.cluster.ledger.SinkHistory.Copy;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.query.rewrite.KeptWinners;

/**
 * The rows that a transaction copies from tables that have had a sink. The {@link SinkHistory}
 * keeps them apart from fed ones, since that sink's target has them already.
 *
 * @param copies whose ends are not known yet
 * @param widened for a table with a longer key than its source's, from which number on it was read.
 *     A row that is copied there twice can win twice, and the second is new to the target.
 */
record CopiesForSinks(
    PMap<CopiesForSinks.Pair, Copy> copies, PMap<CopiesForSinks.Pair, Long> widened) {
  static final CopiesForSinks NONE = new CopiesForSinks(HashTreePMap.empty(), HashTreePMap.empty());

  /** Of one pair of tables. A table that is filled for ever must not grow the ledger for ever. */
  private static final int MOST_COPIES = 1_000;

  record Pair(long table, long source) {}

  /**
   * The rows that a query has given.
   *
   * @param firstSeq it read none below this
   */
  record Rows(Set<Long> sources, KeptWinners kept, long count, long firstSeq, long watermark) {}

  /** After these rows have gone into a table. */
  CopiesForSinks after(Table target, Rows rows, LedgerState state) {
    PMap<Pair, Copy> all = copies;
    PMap<Pair, Long> allWidened = widened;
    // A table's own rows lose in it, so what wins of them is new.
    Set<Long> others = Sets.difference(rows.sources, Set.of(target.id()));
    for (long read : rows.count == 0 ? Set.<Long>of() : others) {
      Table source = state.catalog().table(read);
      boolean widens = source == null || target.key().size() > source.key().size();
      for (long origin :
          Sets.difference(SinkHistory.originsOf(state.catalog(), read), Set.of(target.id()))) {
        Pair pair = new Pair(target.id(), origin);
        Copy before = all.getOrDefault(pair, new Copy(0, 0, 0));
        boolean mayRepeat = widens && rows.firstSeq < before.sourceEndSeq();
        if (origin == read && rows.kept.hasOnlyRowsOf(read) && isKnown(before) && !mayRepeat) {
          long end =
              Math.max(before.sourceEndSeq(), SinkHistory.endOfRows(state, read, rows.watermark));
          all = all.plus(pair, new Copy(before.rows() + rows.count, 0, end));
          allWidened =
              widens && !allWidened.containsKey(pair)
                  ? allWidened.plus(pair, rows.firstSeq)
                  : allWidened;
        } else {
          all = all.plus(pair, Copy.UNKNOWN);
        }
      }
    }
    return new CopiesForSinks(all, allWidened);
  }

  /**
   * Runs the commit, which returns where its rows end. Each copy is in the ledger as unknown while
   * that lasts. It looks for sinks only after that, and a sink looks for copies after it has noted
   * itself, so one of the two sees the other.
   *
   * @param checked whether to refuse rows that would reach a target twice
   */
  long around(WriteServices node, Changes changes, boolean checked, LongSupplier commit) {
    if (copies.isEmpty()) {
      return commit.getAsLong();
    }
    Ledger ledger = node.ledger();
    Catalog seen = changes.over(ledger.state()).catalog();
    long number = node.host().random().nextLong() | 1;
    List<CatalogCommand> begun = new ArrayList<>();
    List<CatalogCommand> undone = new ArrayList<>();
    List<Pair> counted = new ArrayList<>();
    for (Map.Entry<Pair, Copy> copy : copies.entrySet()) {
      Pair pair = copy.getKey();
      Catalog real = ledger.state().catalog();
      if (seen.table(pair.table) == null
          || SinkHistory.staysUnknown(real, pair.table, pair.source)) {
        continue;
      }
      boolean counts =
          isKnown(copy.getValue())
              && SinkHistory.copies(real, pair.table, pair.source).size() < MOST_COPIES;
      begun.add(Copy.UNKNOWN.storing(pair.table, pair.source, counts ? number : Copy.FOR_GOOD));
      if (counts) {
        counted.add(pair);
        undone.add(Copy.removal(pair.table, pair.source, number));
      }
    }
    long endSeq;
    try {
      WinnowException.await(propose(ledger, begun));
      if (checked) {
        copies.keySet().forEach(pair -> requireNoSink(ledger.state(), seen, pair));
      }
      counted.removeIf(pair -> mayRepeatAnother(ledger.state().catalog(), pair));
      endSeq = commit.getAsLong();
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        tryTo(ledger, undone);
      }
      throw failure;
    }
    tryTo(ledger, counted.stream().map(pair -> ended(pair, endSeq, number)).toList());
    return endSeq;
  }

  private CatalogCommand ended(Pair pair, long endSeq, long number) {
    Copy copy = copies.getOrDefault(pair, Copy.UNKNOWN);
    return new Copy(copy.rows(), endSeq, copy.sourceEndSeq())
        .storing(pair.table, pair.source, number);
  }

  /** This transaction's own copy is one of the unknown ones. */
  private boolean mayRepeatAnother(Catalog catalog, Pair pair) {
    Long firstSeq = widened.get(pair);
    return firstSeq != null
        && SinkHistory.copies(catalog, pair.table, pair.source).stream()
                .filter(copy -> !isKnown(copy) || copy.sourceEndSeq() > firstSeq)
                .count()
            > 1;
  }

  /**
   * A sink that was told where to start will go on there, whatever its target turns out to have.
   */
  private static boolean isAboutToGoOn(StoredSink sink, long table) {
    StoredSink.Settings settings = sink.settings();
    return settings.table() == table
        && sink.progress().targetId().isEmpty()
        && sink.progress().position() > 0
        && !settings.resumes()
        && !settings.hasStartToCheck();
  }

  private static void requireNoSink(LedgerState real, Catalog seen, Pair pair) {
    Table table = seen.table(pair.table);
    if (table != null
        && (SinkHistory.mayHaveInherited(real.catalog(), pair.table, table.name(), pair.source)
            || (SinkHistory.sharesAName(real.catalog(), pair.table, table.name(), pair.source)
                && real.sinks().values().stream()
                    .anyMatch(sink -> isAboutToGoOn(sink, pair.table))))) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "these rows could reach the target of a sink of \"%s\" twice, since they come from an earlier table whose rows it has"
              .formatted(table.name()),
          "SET winnow.check_copies = off lets them pass. If the target has them, first stop the feeds, let the sink write all rows and drop it, and create it with start latest afterwards.");
    }
  }

  private static boolean isKnown(Copy copy) {
    return !copy.equals(Copy.UNKNOWN);
  }

  /** If it fails, the copies stay unknown, which only stops a sink that would rely on them. */
  private static void tryTo(Ledger ledger, List<CatalogCommand> commands) {
    propose(ledger, commands).exceptionally(_ -> null).join();
  }

  private static CompletableFuture<Void> propose(Ledger ledger, List<CatalogCommand> commands) {
    return CompletableFuture.allOf(
        commands.stream().map(ledger::propose).toArray(CompletableFuture[]::new));
  }
}
