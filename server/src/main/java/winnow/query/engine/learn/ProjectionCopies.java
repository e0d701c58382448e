package winnow.query.engine.learn;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.host.Network;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.View;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.GroupMessages;
import winnow.query.engine.kept.GroupMessages.ViewCopy;
import winnow.query.engine.kept.ViewLayouts;

/**
 * What the keepers say that they have of one projection.
 *
 * @param copies one for each slice on each keeper that answered
 */
public record ProjectionCopies(List<ViewCopy> copies, int slices) {
  private static final long PATIENCE_MILLIS = 3000;

  /** Asks the keepers of all projections. The copies are by the projections' ids. */
  public static CompletableFuture<Map<Long, List<ViewCopy>>> measure(
      Network network, LedgerState state, ViewLayouts projections) {
    Stream<List<Integer>> ofSlices =
        projections.byTable().entrySet().stream()
            .flatMap(
                table ->
                    IntStream.range(
                            0,
                            table.getValue().stream()
                                .mapToInt(ViewLayouts.Entry::slices)
                                .max()
                                .orElse(0))
                        .mapToObj(
                            slice -> GroupKeepers.of(state.cluster(), table.getKey(), slice)));
    Stream<List<Integer>> ofUnplanned =
        state.catalog().views().all().stream()
            .filter(View::materialized)
            .filter(view -> projections.failures().containsKey(view.id()))
            .map(view -> GroupKeepers.of(state, view));
    List<CompletableFuture<GroupMessages.Measured>> answers =
        Stream.concat(ofSlices, ofUnplanned)
            .flatMap(List::stream)
            .distinct()
            .map(
                node ->
                    network
                        .call(node, new GroupMessages.Measure(), PATIENCE_MILLIS)
                        .exceptionally(_ -> new GroupMessages.Measured(List.of())))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                answers.stream()
                    .flatMap(answer -> answer.join().copies().stream())
                    .collect(Collectors.groupingBy(ViewCopy::view)));
  }

  private List<ViewCopy> made() {
    return copies.stream().filter(copy -> copy.watermark() > 0).toList();
  }

  public boolean isMade() {
    return made().size() >= slices;
  }

  /** Of one copy of all slices; 0 until some are made. */
  public long bytes() {
    return (long) (slices * made().stream().mapToLong(ViewCopy::bytes).average().orElse(0));
  }

  /** Likewise. */
  public long storedRows() {
    return (long) (slices * made().stream().mapToLong(ViewCopy::storedRows).average().orElse(0));
  }

  /** That which as many copies have reached as there are slices; 0 until it is made. */
  public long watermark() {
    return isMade()
        ? made().stream()
            .mapToLong(ViewCopy::watermark)
            .sorted()
            .skip(made().size() - slices)
            .findFirst()
            .orElse(0)
        : 0;
  }

  /** What its keepers have spent on it since they started. */
  long cpuMicros() {
    return copies.stream().mapToLong(ViewCopy::cpuMicros).sum();
  }

  /** The SQLSTATE with which one of its keepers last failed, or nothing. */
  public String error() {
    return copies.stream().map(ViewCopy::error).reduce("", (a, b) -> a.isEmpty() ? b : a);
  }
}
