package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.ArchiveCommand;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * Has the leader forget the stubs whose keys are all {@link TableLifetime#spent}. Archived ones go
 * a volume at a time. It lives on the repair loop.
 */
final class StubRemover {
  private static final Logger LOG = LoggerFactory.getLogger(StubRemover.class);
  private static final long CALL_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 5_000;
  private static final int CALLS_AT_ONCE = 32;

  private final Host host;
  private final Ledger ledger;
  private final Volumes volumes;
  private final Loop loop;

  /** The {@link GreatestKey} of each stub, by its id, and of each {@link Volume} in a pass. */
  private Map<Object, Long> known = new HashMap<>();

  private Map<Object, Long> knownBefore = Map.of();
  private Map<Long, TableLifetime> seen = Map.of();
  private boolean busy;
  private boolean failed;

  StubRemover(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.volumes = new Volumes(host, ledger);
    this.loop = loop;
  }

  /** Starts a pass over the stubs, if a floor or a bound has moved since the last whole one. */
  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  void advance(LedgerState state) {
    Map<Long, TableLifetime> now = state.catalog().objects().lifetimes();
    if (busy
        || now == seen
        || now.isEmpty()
        || !ledger.leads()
        || Restoration.running(state.catalog()) != null) {
      return;
    }
    busy = true;
    failed = false;
    knownBefore = known;
    known = new HashMap<>();
    var _ =
        Steps.each(loop, now.keySet(), this::sweep)
            .thenRunAsync(
                () -> {
                  seen = failed ? Map.of() : now;
                  loop.after(failed ? RETRY_MILLIS : 0, () -> busy = false);
                },
                loop);
  }

  private CompletableFuture<?> sweep(long table) {
    LedgerState state = ledger.state();
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(table);
    long bound = lifetime.spent().bound();
    if (bound == ClosedPeriod.NO_BOUND) {
      return completedFuture(true);
    }
    long freed = lifetime.floor().freed();
    // A restore brings freed rows that have yet to be frozen.
    failed |= !new LifetimeCommand.Free(table, freed).awaited(state).isEmpty();
    Extents kept = ForgottenStubs.allFreed(state, table);
    Archive archive = kept.archiveOf(table);
    List<Volume> archived =
        archive.volumes().stream().filter(one -> one.bounds().endSeq() <= freed).toList();
    List<Frozen> newer = kept.frozenOf(table).overlapping(0, freed);
    newer.removeIf(one -> one.endSeq() > freed);
    return Steps.each(
            loop,
            Lists.partition(newer, CALLS_AT_ONCE),
            some -> orLater(remove(table, some, bound)))
        .thenCompose(_ -> Steps.each(loop, archived, one -> orLater(remove(one, archive, bound))))
        // Stubs that were archived meanwhile have been missed.
        .thenRunAsync(
            () ->
                failed |=
                    ledger.state().extents().archiveOf(table).nextNumber() != archive.nextNumber(),
            loop);
  }

  private CompletableFuture<?> remove(long table, List<Frozen> stubs, long bound) {
    List<Long> spent = new ArrayList<>();
    return CompletableFuture.allOf(
            stubs.stream()
                .map(
                    stub ->
                        remembered(stub.id(), () -> ask(table, stub))
                            .thenApplyAsync(most -> most < bound && spent.add(stub.id()), loop))
                .map(this::orLater)
                .toArray(CompletableFuture[]::new))
        .thenComposeAsync(
            _ ->
                spent.isEmpty()
                    ? completedFuture(0L)
                    : ledger.propose(new ArchiveCommand.RemoveStubs(table, spent, bound)),
            loop);
  }

  private CompletableFuture<?> remove(Volume volume, Archive archive, long bound) {
    return remembered(
            volume,
            () -> volumes.read(volume).thenCompose(list -> ask(volume.table(), list, archive)))
        .thenCompose(
            most ->
                most >= bound
                    ? completedFuture(0L)
                    : volumes
                        .read(volume)
                        .thenApply(
                            list ->
                                new ArchiveCommand.RemoveVolume(
                                    volume, list.shares(archive), bound))
                        .thenCompose(ledger::propose));
  }

  private CompletableFuture<Long> remembered(Object key, Supplier<CompletableFuture<Long>> find) {
    Long old = knownBefore.get(key);
    return (old != null ? completedFuture(old) : find.get())
        .thenApplyAsync(most -> known.merge(key, most, Math::max), loop);
  }

  private CompletableFuture<Long> ask(long table, SegmentList list, Archive archive) {
    long[] most = {Long.MIN_VALUE};
    return Steps.each(
            loop,
            Lists.partition(IntStream.range(0, list.size()).boxed().toList(), CALLS_AT_ONCE),
            some ->
                CompletableFuture.allOf(
                    some.stream()
                        .map(at -> ask(table, list.segment(at, archive)))
                        .map(
                            one ->
                                one.thenAcceptAsync(own -> most[0] = Math.max(most[0], own), loop))
                        .toArray(CompletableFuture[]::new)))
        .thenApply(_ -> most[0]);
  }

  private CompletableFuture<Long> ask(long table, Frozen stub) {
    LedgerState state = ledger.state();
    GreatestKey request =
        new GreatestKey(table, stub.id(), state.catalog().closedOf(table).column());
    List<Integer> holders = new ArrayList<>(stub.holders());
    Collections.rotate(holders, Long.hashCode(stub.checksum()));
    holders.removeIf(holder -> !state.cluster().isUp(holder));
    CompletableFuture<Long> answer =
        failedFuture(
            new WinnowException(
                SqlState.UNAVAILABLE, "no holder of extent " + stub.id() + " is up"));
    for (int holder : holders) {
      answer =
          answer.exceptionallyCompose(
              _ -> host.network().call(holder, request, host.patience().millis(CALL_MILLIS)));
    }
    return answer;
  }

  /** What fails is left to another pass, and holds up nothing else. */
  private CompletableFuture<?> orLater(CompletableFuture<?> step) {
    return step.handleAsync(
        (_, failure) -> {
          if (failure != null && !failed) {
            failed = true;
            LOG.info("Some stubs stay for now: {}", WinnowException.of(failure).getMessage());
          }
          return true;
        },
        loop);
  }
}
