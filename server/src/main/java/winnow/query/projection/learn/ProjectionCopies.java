package winnow.query.projection.learn;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.host.Network;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.View;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupMessages;
import winnow.query.projection.GroupMessages.ViewCopy;
import winnow.query.projection.Projections;

/**
 * What the keepers say that they have of one projection.
 *
 * @param copies one for each slice on each keeper that answered
 */
public record ProjectionCopies(List<ViewCopy> copies, int slices) {
  private static final long PATIENCE_MILLIS = 3000;

  /** Asks the keepers of all projections. The copies are by the projections' ids. */
  public static CompletableFuture<Map<Long, List<ViewCopy>>> measure(
      Network network, LedgerState state, Projections projections) {
    Stream<List<Integer>> ofSlices =
        projections.all().stream().flatMap(each -> GroupKeepers.of(state.cluster(), each));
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

  /** The copies that are made, for each slice that has one. */
  private Collection<List<ViewCopy>> made() {
    return copies.stream()
        .filter(copy -> copy.watermark() > 0)
        .collect(Collectors.groupingBy(ViewCopy::slice))
        .values();
  }

  public boolean isMade() {
    return made().size() >= slices;
  }

  /** Whether each slice has a copy that passes a test. */
  boolean eachSliceHas(Predicate<ViewCopy> test) {
    return copies.stream().filter(test).map(ViewCopy::slice).distinct().count() >= slices;
  }

  /** Of one copy of all slices; 0 until some are made. */
  public long bytes() {
    return ofOneCopy(ViewCopy::bytes);
  }

  /** Likewise. */
  public long storedRows() {
    return ofOneCopy(ViewCopy::storedRows);
  }

  private long ofOneCopy(ToLongFunction<ViewCopy> size) {
    double mean =
        made().stream()
            .mapToDouble(slice -> slice.stream().mapToLong(size).average().orElse(0))
            .average()
            .orElse(0);
    return (long) (slices * mean);
  }

  /** That which each slice has reached on some keeper; 0 until it is made. */
  public long watermark() {
    return isMade()
        ? made().stream()
            .mapToLong(slice -> slice.stream().mapToLong(ViewCopy::watermark).max().orElse(0))
            .min()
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
