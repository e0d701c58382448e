package winnow.query.projection;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Segments;
import winnow.query.plan.Bindings;
import winnow.query.plan.Plan;

/**
 * Has the slices that lack the same small segments of a table take their long steps together, so
 * that each segment is opened once. Projections are learnt some seconds apart. So a round of steps
 * that has hardly begun starts again when another slice comes. For the keeper's loop.
 */
final class JointBuilds {
  /**
   * Opening a segment costs its holder about as much as sending so many rows does, and having the
   * keeper group them. Holders share their work, and the keeper cannot.
   */
  private static final int ROWS_WORTH_A_SEGMENT = 8192;

  /** About half of a round's work is shared, so it would not pay to repeat over half of that. */
  private static final double MOST_REPEATED = 1.0 / 3;

  /** Slices that end a round together come back within about this time. */
  private static final long GATHERING_MILLIS = 50;

  private record Start(long table, long from) {}

  private record Member(
      KeptSlice slice,
      Bindings bindings,
      CompletableFuture<List<CompletableFuture<GroupRun>>> runs) {}

  /** It can be given up for a larger one, until its members have been told of their runs. */
  private record Round(Start start, List<Member> members, OpenReads reads) {}

  private final Keeper keeper;
  private final Counter jointRounds;
  private final Map<Start, Round> open = new HashMap<>();

  JointBuilds(Keeper keeper) {
    this.keeper = keeper;
    jointRounds = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "joint");
  }

  /** Whether a slice's long steps cost less together with those of others. */
  static boolean suit(KeptSlice slice, LedgerState state) {
    Segments.Sums all = state.extents().sumsOf(slice.table());
    return !slice.layout.subtracts()
        && all.rows() * GroupKeepers.machines(state.cluster())
            < (long) ROWS_WORTH_A_SEGMENT * all.segments();
  }

  /** As {@link LongStep#runs}, toward the watermark of this state or of a later one. */
  CompletableFuture<List<CompletableFuture<GroupRun>>> runs(
      KeptSlice slice, Bindings bindings, LedgerState state, long from) {
    Start start = new Start(slice.table(), from);
    Round round = new Round(start, new ArrayList<>(), new OpenReads(keeper.reads()));
    Round begun = open.put(start, round);
    if (begun != null && begun.reads.partDone() <= MOST_REPEATED) {
      begun.reads.close();
      round.members.addAll(begun.members);
    }
    round.members.add(new Member(slice, bindings, new CompletableFuture<>()));
    keeper.loop().after(GATHERING_MILLIS, () -> begin(round, state));
    return round.members.getLast().runs;
  }

  private void begin(Round round, LedgerState state) {
    if (round.reads.isClosed()) {
      return;
    }
    List<LongStep> steps =
        round.members.stream()
            .map(
                one ->
                    new LongStep(
                        keeper, one.slice, state, KeeperWork.Sort.BUILD, one.bindings, round.reads))
            .toList();
    List<CompletableFuture<List<CompletableFuture<GroupRun>>>> runs =
        start(steps, round.start.from, state.watermark());
    var _ =
        CompletableFuture.anyOf(
                runs.stream()
                    .map(own -> own.thenCompose(List::getFirst))
                    .toArray(CompletableFuture[]::new))
            .whenCompleteAsync((_, _) -> settle(round, runs), keeper.loop());
  }

  /** For each step, its runs. If they cannot even be planned together, each goes alone. */
  private List<CompletableFuture<List<CompletableFuture<GroupRun>>>> start(
      List<LongStep> steps, long from, long to) {
    if (steps.size() == 1) {
      return List.of(
          CompletableFuture.completedFuture(steps.getFirst())
              .thenCompose(step -> step.runs(from, new long[] {to})));
    }
    jointRounds.increment();
    List<CompletableFuture<Plan.Aggregate>> plans = steps.stream().map(LongStep::bind).toList();
    CompletableFuture<List<List<CompletableFuture<GroupRun>>>> pieces =
        CompletableFuture.allOf(plans.toArray(CompletableFuture[]::new))
            .thenApply(_ -> plans.stream().map(CompletableFuture::resultNow).toList())
            .thenCompose(bound -> startPieces(steps, bound, from, to));
    return IntStream.range(0, steps.size())
        .mapToObj(
            at ->
                pieces
                    .thenApply(all -> all.stream().map(piece -> piece.get(at)).toList())
                    .exceptionallyCompose(_ -> steps.get(at).runs(from, new long[] {to})))
        .toList();
  }

  private CompletableFuture<List<List<CompletableFuture<GroupRun>>>> startPieces(
      List<LongStep> steps, List<Plan.Aggregate> plans, long from, long to) {
    long mostRows = steps.stream().mapToLong(LongStep::mostRows).min().orElseThrow();
    return steps
        .getFirst()
        .startPieces(
            RowGrouping.commonScan(plans, List.of()),
            from,
            to,
            mostRows,
            (start, end) -> JointRead.runs(keeper, steps, plans, start, end));
  }

  /** Once a run has ended, the round is either the one that counts or has been given up. */
  private void settle(
      Round round, List<CompletableFuture<List<CompletableFuture<GroupRun>>>> runs) {
    open.remove(round.start, round);
    for (int at = 0; at < runs.size(); at++) {
      if (round.reads.isClosed()) {
        var _ = runs.get(at).thenAccept(own -> own.forEach(this::discard));
      } else {
        Member member = round.members.get(at);
        var _ =
            runs.get(at)
                .whenComplete(
                    (own, failure) -> {
                      if (failure == null) {
                        member.runs.complete(own);
                      } else {
                        member.runs.completeExceptionally(failure);
                      }
                    });
      }
    }
  }

  private void discard(CompletableFuture<GroupRun> run) {
    var _ = run.thenAccept(keeper.folder()::delete);
  }
}
