package winnow.node;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.SpareVoters;
import winnow.cluster.overlay.ZoneRule;
import winnow.rows.repair.Redundancy;
import winnow.verdict.shard.RangePlacement;

/**
 * The copies and votes that exist. The ledger says only who should have them, so each such member
 * is asked. One that does not answer counts as having none.
 */
public final class Census {
  /**
   * What one node has of what the ledger expects of it.
   *
   * @param canVote whether, if it is a voter, it is current and has the old stamps
   * @param lackedExtents null while it has yet to compare its files with the ledger
   * @param lackedRanges its copies of key ranges that have yet to reach the watermark
   * @param lostTables those with rows that it lacks, and that no other holder has either
   * @param unreached the members that it cannot reach, if it was asked to try some
   */
  public record Stock(
      boolean canVote,
      @Nullable Integer lackedExtents,
      int lackedRanges,
      List<Long> lostTables,
      List<Integer> unreached) {
    public Stock(
        boolean canVote, @Nullable Integer lackedExtents, int lackedRanges, List<Long> lostTables) {
      this(canVote, lackedExtents, lackedRanges, lostTables, List.of());
    }

    public Stock cutOffFrom(List<Integer> members) {
      return new Stock(canVote, lackedExtents, lackedRanges, lostTables, members);
    }

    /** Whether a node that has started is ready for its share of the work. */
    public boolean hasCaughtUp(boolean isVoter) {
      return (canVote || !isVoter) && lackedExtents != null && lackedRanges == 0;
    }
  }

  /**
   * @param tryLinks whether the answer is to name the {@link Unreached} members
   */
  record Ask(boolean tryLinks) implements Request<Stock> {}

  private static final long ASK_MILLIS = 1000;

  private final LedgerState state;
  private final Map<Integer, Stock> stocks;
  private final int rangeCopies;

  private Census(LedgerState state, Map<Integer, Stock> stocks, int rangeCopies) {
    this.state = state;
    this.stocks = stocks;
    this.rangeCopies = rangeCopies;
  }

  public static void serve(Host host, Ledger ledger, Supplier<CompletableFuture<Stock>> stock) {
    host.network()
        .serve(
            Ask.class,
            Runnable::run,
            (_, ask) ->
                ask.tryLinks
                    ? stock
                        .get()
                        .thenCombine(
                            Unreached.find(host, ledger.state().cluster()), Stock::cutOffFrom)
                    : stock.get());
  }

  /** Asks those who are up in this state. It does not fail. */
  public static CompletableFuture<Census> take(Host host, LedgerState state) {
    return take(host, state, new Ask(false), ASK_MILLIS);
  }

  private static CompletableFuture<Census> take(
      Host host, LedgerState state, Ask ask, long millis) {
    Map<Integer, CompletableFuture<Stock>> calls = new TreeMap<>();
    for (int member : keepers(state)) {
      if (state.cluster().isUp(member)) {
        calls.put(member, host.network().call(member, ask, host.patience().millis(millis)));
      }
    }
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture[]::new))
        .handle(
            (_, _) -> {
              Map<Integer, Stock> stocks = new TreeMap<>();
              calls.values().removeIf(CompletableFuture::isCompletedExceptionally);
              calls.forEach((member, answer) -> stocks.put(member, answer.resultNow()));
              return new Census(
                  state, stocks, RangePlacement.copies(state.cluster(), host.settings()));
            });
  }

  private static Set<Integer> keepers(LedgerState state) {
    Set<Integer> keepers = new TreeSet<>(state.cluster().voters());
    state.extents().holderSets().forEach(set -> keepers.addAll(set.holders()));
    state.extents().unfrozen().values().forEach(log -> keepers.addAll(log.holders()));
    state.keyMap().ranges().forEach(range -> keepers.addAll(range.copies()));
    return keepers;
  }

  /**
   * How many more nodes could be destroyed without losing a row or the ledger. A node that lacks
   * any of its extents counts as a holder of none.
   */
  public int mayLose() {
    return mayLose(Redundancy.of(state, this::isWhole));
  }

  private int mayLose(Redundancy whole) {
    Cluster cluster = state.cluster();
    int voters = cluster.voters().size();
    int ready = readyVoters();
    int votes = Math.min(cluster.tolerance() - (voters - ready), ready - (voters / 2 + 1));
    return Math.clamp(votes, 0, whole.tolerance());
  }

  /** Copies of extents and key ranges that should be on nodes that are up, and are not. */
  public long missingCopies() {
    long missing =
        Redundancy.of(state, id -> lackedExtents(id) != null).missingCopies()
            + missingRanges(state, rangeCopies, stocks::containsKey);
    for (Stock stock : stocks.values()) {
      missing += Objects.requireNonNullElse(stock.lackedExtents, 0) + stock.lackedRanges;
    }
    return missing;
  }

  /** Which nodes the others could do without. One that is restarting counts as gone already. */
  public static CompletableFuture<StopCheck> stopCheck(Host host, LedgerState state) {
    return take(host, state, new Ask(true), ASK_MILLIS + Unreached.TRY_MILLIS)
        .thenApply(
            census ->
                new StopCheck(
                    state,
                    Maps.filterKeys(census.stocks, node -> !state.cluster().isRestarting(node))));
  }

  /** The tables with rows of which no holder has a sound copy. */
  public List<Long> lostTables() {
    return stocks.values().stream()
        .flatMap(stock -> stock.lostTables.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Copies of key ranges that no such node is meant to have. */
  public static long missingRanges(LedgerState state, int wanted, IntPredicate counts) {
    long missing = 0;
    for (KeyMap.Range range : state.keyMap().ranges()) {
      missing += Math.max(0, wanted - range.copies().stream().filter(counts::test).count());
    }
    return missing;
  }

  /**
   * Whether no newcomer is about to raise F, F nodes or a zone may fail, and voters and key shards
   * are where they belong. A node that is fetching its own files may take no rows, so it cannot
   * stand in for one that fails, even if its copies are spare ones.
   */
  public boolean isSettled() {
    Cluster cluster = state.cluster();
    Redundancy whole = Redundancy.of(state, this::isWhole);
    return cluster.hasItsVoters()
        && cluster.voters().size() >= SpareVoters.wantedVoters(cluster)
        && cluster.joining().stream().noneMatch(member -> member.up() && member.writable())
        && ZoneRule.of(cluster).allowsVoters(cluster.voters())
        && readyVoters() == cluster.voters().size()
        && mayLose(whole) == cluster.tolerance()
        && whole.upInOneZone() == 0
        && (cluster.tolerance() == 0 || stocks.keySet().stream().allMatch(this::isWhole))
        && state.keyMap().ranges().stream()
            .flatMap(range -> range.copies().stream())
            .map(stocks::get)
            .allMatch(stock -> stock != null && stock.lackedRanges == 0)
        && RangePlacement.isSettled(state, rangeCopies);
  }

  private int readyVoters() {
    return (int)
        state.cluster().voters().stream()
            .map(stocks::get)
            .filter(stock -> stock != null && stock.canVote)
            .count();
  }

  private boolean isWhole(int member) {
    return Integer.valueOf(0).equals(lackedExtents(member));
  }

  private @Nullable Integer lackedExtents(int member) {
    Stock stock = stocks.get(member);
    return stock == null ? null : stock.lackedExtents;
  }
}
