package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * Finds a table's segments as of a state, whether the state lists them or a volume does. Volumes
 * are fetched from their holders, and the node remembers those used lately. A future is complete at
 * once unless one has to be fetched. Safe from any thread.
 */
public final class Volumes {
  /** Asks a holder for a volume's list. */
  public record Ask(Volume volume) implements Request<SegmentList> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private static final long CALL_MILLIS = 1000;
  private static final long PAUSE_MILLIS = 100;

  /** As long as a read goes on without a holder for some rows. */
  private static final long PATIENCE_MILLIS = 4000;

  /**
   * The caches take these parts of the heap, out of what its shares leave for the ledger's state.
   */
  private static final int LIST_PARTS = 256;

  private static final int PLACE_PARTS = 128;

  private static final int FETCHES_AT_ONCE = 8;

  /** All that a look-up needs of a list. Look-ups reach all over history, so more of these fit. */
  private record Places(long[] ids, long[] placementGroups) {
    Places(SegmentList list) {
      this(
          IntStream.range(0, list.size()).mapToLong(list::id).toArray(),
          IntStream.range(0, list.size()).mapToLong(list::placementGroup).toArray());
    }
  }

  private record Memory(
      Cache<Volume, SegmentList> lists,
      Cache<Volume, Places> places,
      Map<Volume, CompletableFuture<SegmentList>> coming) {}

  /** All parts of a node share one. */
  private static final Cache<Replica, Memory> MEMORIES =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  private final Host host;
  private final Ledger ledger;
  private final Memory memory;

  public Volumes(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.memory = MEMORIES.get(ledger.replica(), _ -> newMemory(host));
  }

  private static Memory newMemory(Host host) {
    return new Memory(
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(host.memoryBytes() / LIST_PARTS)
            .<Volume, SegmentList>weigher((_, list) -> list.sizeBytes())
            .build(),
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(host.memoryBytes() / PLACE_PARTS)
            .<Volume, Places>weigher((_, places) -> 2 * Long.BYTES * places.ids.length)
            .build(),
        new ConcurrentHashMap<>());
  }

  /** Those that may have rows numbered in {@code [firstSeq, endSeq)}, in order of their ids. */
  public CompletableFuture<List<Frozen>> overlapping(
      LedgerState state, long table, long firstSeq, long endSeq) {
    return overlapping(state, table, firstSeq, endSeq, _ -> true);
  }

  /**
   * The same, less those whose times fail a test. What passes must pass with any wider span too.
   */
  public CompletableFuture<List<Frozen>> overlapping(
      LedgerState state, long table, long firstSeq, long endSeq, Predicate<TimeSpan> wanted) {
    List<Frozen> found = state.extents().frozenOf(table).overlapping(firstSeq, endSeq, wanted);
    Archive archive = state.extents().archiveOf(table);
    Predicate<Bounds> matches =
        bounds -> bounds.overlaps(firstSeq, endSeq) && wanted.test(bounds.times());
    return forEach(
            archive.search(matches),
            this::read,
            list -> {
              for (int i = 0; i < list.size(); i++) {
                Frozen segment = list.segment(i, archive);
                if (matches.test(Bounds.of(segment))) {
                  found.add(segment);
                }
              }
            })
        .thenApply(
            _ -> {
              found.sort(Comparator.comparingLong(Frozen::id));
              return found;
            });
  }

  /** The holders of those of these extents that the table has, in either form. */
  public CompletableFuture<Map<Long, List<Integer>>> holders(
      LedgerState state, long table, Collection<Long> extents) {
    Map<Long, List<Integer>> holders = new HashMap<>();
    NavigableSet<Long> sought = new TreeSet<>();
    for (long id : extents) {
      Extent log = state.extents().unfrozen().get(id);
      Frozen segment = state.extents().frozenOf(table).get(id);
      if (segment != null) {
        holders.put(id, segment.holders());
      } else if (log == null) {
        sought.add(id);
      } else if (log.table() == table) {
        holders.put(id, log.holders());
      }
    }
    Archive archive = state.extents().archiveOf(table);
    return forEach(
            archive.search(
                bounds ->
                    bounds.spans(
                        Objects.requireNonNullElse(sought.ceiling(bounds.firstId()), -1L))),
            this::places,
            places -> {
              for (long id :
                  sought.subSet(places.ids[0], true, places.ids[places.ids.length - 1], true)) {
                int at = Arrays.binarySearch(places.ids, id);
                if (at >= 0) {
                  holders.put(
                      id,
                      requireNonNull(archive.placementGroups().get(places.placementGroups[at]))
                          .holders());
                }
              }
            })
        .thenApply(_ -> holders);
  }

  /** Those of these extents that the table has archived. */
  public CompletableFuture<Map<Long, Frozen>> segments(
      LedgerState state, long table, Collection<Long> extents) {
    Map<Long, Frozen> found = new HashMap<>();
    Archive archive = state.extents().archiveOf(table);
    return forEach(
            archive.search(bounds -> extents.stream().anyMatch(bounds::spans)),
            this::read,
            list ->
                IntStream.range(0, list.size())
                    .filter(at -> extents.contains(list.id(at)))
                    .forEach(at -> found.put(list.id(at), list.segment(at, archive))))
        .thenApply(_ -> found);
  }

  private CompletableFuture<Places> places(Volume volume) {
    Places known = memory.places.getIfPresent(volume);
    return known != null
        ? completedFuture(known)
        : read(volume).thenApply(list -> memory.places.get(volume, _ -> new Places(list)));
  }

  /**
   * Fails with UNAVAILABLE if no holder has given a sound copy for some seconds. Its cause is
   * DATA_CORRUPTED if each has said that it has none.
   */
  public CompletableFuture<SegmentList> read(Volume volume) {
    SegmentList known = memory.lists.getIfPresent(volume);
    if (known != null) {
      return completedFuture(known);
    }
    CompletableFuture<SegmentList> fetched = new CompletableFuture<>();
    CompletableFuture<SegmentList> earlier = memory.coming.putIfAbsent(volume, fetched);
    if (earlier != null) {
      return earlier.copy();
    }
    fetch(volume, host.nowMillis() + host.patience().millis(PATIENCE_MILLIS))
        .whenComplete(
            (list, failure) -> {
              if (failure == null) {
                memory.lists.put(volume, list);
              }
              memory.coming.remove(volume);
              if (failure == null) {
                fetched.complete(list);
              } else {
                fetched.completeExceptionally(WinnowException.of(failure));
              }
            });
    return fetched.copy();
  }

  /** The action sees one list at a time, on any thread. */
  private static <T> CompletableFuture<?> forEach(
      List<Volume> volumes, Function<Volume, CompletableFuture<T>> read, Consumer<T> action) {
    CompletableFuture<?> done = completedFuture(true);
    for (List<Volume> some : Lists.partition(volumes, FETCHES_AT_ONCE)) {
      done =
          done.thenCompose(
              _ -> {
                List<CompletableFuture<T>> lists = some.stream().map(read).toList();
                return CompletableFuture.allOf(lists.toArray(CompletableFuture[]::new))
                    .thenRun(() -> lists.forEach(list -> action.accept(list.resultNow())));
              });
    }
    return done;
  }

  private CompletableFuture<SegmentList> fetch(Volume volume, long untilMillis) {
    LedgerState state = ledger.state();
    List<Integer> holders = holdersOf(state, volume);
    if (state.extents().archiveOf(volume.table()).hasRemoved(volume)) {
      return failedFuture(
          new WinnowException(ExpiryBound.EXPIRED, "rows that this read needs have expired since"));
    }
    if (holders.isEmpty()) {
      return failedFuture(
          new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped"));
    }
    CompletableFuture<SegmentList> list = failedFuture(unavailable(volume, holders, false));
    Set<Integer> mayHaveIt = ConcurrentHashMap.newKeySet();
    holders.stream().filter(holder -> !state.cluster().isRetired(holder)).forEach(mayHaveIt::add);
    for (int holder : inOrderOfAsking(state, holders)) {
      list = list.exceptionallyCompose(_ -> ask(holder, volume, () -> mayHaveIt.remove(holder)));
    }
    return list.exceptionallyCompose(
        _ ->
            host.nowMillis() >= untilMillis
                ? failedFuture(unavailable(volume, holders, mayHaveIt.isEmpty()))
                : ledger
                    .await(later -> !holdersOf(later, volume).equals(holders), PAUSE_MILLIS)
                    .handle((_, _) -> true)
                    .thenCompose(_ -> fetch(volume, untilMillis)));
  }

  private List<Integer> inOrderOfAsking(LedgerState state, List<Integer> holders) {
    int self = ledger.self();
    List<Integer> order = new ArrayList<>(holders);
    Collections.rotate(order, self);
    order.removeIf(holder -> holder != self && !state.cluster().isUp(holder));
    order.sort(
        Comparator.comparing((Integer holder) -> holder != self)
            .thenComparing(host.network()::suspects)
            .thenComparing(state.cluster()::lags));
    return order;
  }

  private CompletableFuture<SegmentList> ask(int holder, Volume volume, Runnable onLacking) {
    return host.network()
        .call(holder, new Ask(volume), host.patience().millis(CALL_MILLIS))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && WinnowException.of(failure).state().equals(SqlState.DATA_CORRUPTED)) {
                onLacking.run();
              }
            })
        .thenCompose(
            list ->
                list.checksum() == volume.checksum()
                    ? completedFuture(list)
                    : failedFuture(unavailable(volume, List.of(holder), false)));
  }

  private static List<Integer> holdersOf(LedgerState state, Volume volume) {
    PlacementGroup placementGroup =
        state.extents().archiveOf(volume.table()).placementGroups().get(volume.placementGroup());
    return placementGroup == null ? List.of() : placementGroup.holders();
  }

  private static WinnowException unavailable(
      Volume volume, List<Integer> holders, boolean allLackIt) {
    return new WinnowException(
        SqlState.UNAVAILABLE,
        "none of the nodes %s that hold the list of extents %d to %d can read it"
            .formatted(holders, volume.bounds().firstId(), volume.bounds().lastId()),
        "Try again. winnow status shows which nodes are down.",
        allLackIt
            ? new WinnowException(SqlState.DATA_CORRUPTED, "no holder has a sound copy")
            : null);
  }
}
