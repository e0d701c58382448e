package winnow.node;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.cluster.ledger.catalog.View;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupMessages.ViewCopy;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.LearningMessages;
import winnow.query.projection.learn.ProjectionCopies;
import winnow.query.sql.catalog.SystemTable;

/**
 * The tables of the sys schema that list projections. A learnt one is made of other users' queries,
 * so they name only the columns that it reads, and never a constant or an expression. Sizes would
 * tell of the groups that a view hides, so only a reader of its table gets them.
 */
final class ProjectionTables {
  private static final long PATIENCE_MILLIS = 3000;

  /** The view is null if it is learnt, and the table if the user may not see that. */
  private record Listed(
      Projections.Entry entry,
      @Nullable View view,
      @Nullable Table table,
      ProjectionCopies copies,
      long uses,
      long watermark,
      boolean showsSize) {
    KeptAggregate shown() {
      return entry.layout().shown();
    }

    String indexName() {
      return table == null
          ? ""
          : table.indexes().stream()
              .filter(index -> Indexes.idOf(table, index) == entry.id())
              .map(TableIndex::name)
              .collect(Collectors.joining(", "));
    }

    /** Those that the expressions read, in their order. */
    String columns(Stream<Expr> exprs) {
      return table == null
          ? ""
          : exprs
              .map(Expr::columns)
              .flatMapToInt(BitSet::stream)
              .distinct()
              .map(KeptAggregate::scanned)
              .filter(at -> at >= Plan.Scan.SEQ)
              .mapToObj(at -> at == Plan.Scan.SEQ ? "_seq" : table.fields().get(at).name())
              .collect(Collectors.joining(", "));
    }
  }

  private record NamedCopy(String name, ViewCopy copy, boolean showsSize) {}

  private final Network network;
  private final Ledger ledger;
  private final Projections projections;

  private ProjectionTables(Network network, Ledger ledger) {
    this.network = network;
    this.ledger = ledger;
    projections = new Projections(ledger);
  }

  static List<SystemTable> all(Network network, Ledger ledger) {
    ProjectionTables tables = new ProjectionTables(network, ledger);
    return List.of(
        Listing.byRights("sys.projections", tables::listed)
            .number("id", one -> Math.abs(one.entry.id()))
            .flag("learnt", one -> one.entry.isLearnt())
            .text("view_name", one -> one.view == null ? "" : one.view.name())
            .text("index_name", Listed::indexName)
            .text("table_name", one -> one.table == null ? "" : one.table.name())
            .flag("latest", one -> one.entry.layout().subtracts())
            .text("key_columns", one -> one.columns(one.shown().keys().stream()))
            .text("condition_columns", one -> one.columns(one.shown().terms().stream()))
            .text("value_columns", one -> one.columns(valuesOf(one.shown())))
            .numberIf("slices", Listed::showsSize, one -> one.entry.slices())
            .flag("made", one -> one.watermark == 0 || one.copies.isMade())
            .number("uses", Listed::uses)
            .numberIf("stored_rows", Listed::showsSize, one -> one.copies.storedRows())
            .numberIf("bytes", Listed::showsSize, one -> one.copies.bytes())
            .number("lag", one -> Math.max(0, one.watermark - one.copies.watermark()))
            .text("error", one -> one.copies.error()),
        Listing.byRights("sys.materialized_views", tables::viewCopies)
            .relation("name", NamedCopy::name)
            .number("node", named -> named.copy.node())
            .number("watermark", named -> named.copy.watermark())
            .numberIf("stored_rows", NamedCopy::showsSize, named -> named.copy.storedRows())
            .numberIf("bytes", NamedCopy::showsSize, named -> named.copy.bytes())
            .text("error", named -> named.copy.error()));
  }

  private static Stream<Expr> valuesOf(KeptAggregate aggregate) {
    return aggregate.calls().stream()
        .flatMap(call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter())));
  }

  private Map<Long, List<ViewCopy>> copies() {
    return WinnowException.await(ProjectionCopies.measure(network, ledger.state(), projections));
  }

  /** The state has only what its user may see. */
  private Stream<Listed> listed(LedgerState state, LongPredicate mayRead) {
    CompletableFuture<Map<Long, Long>> counting = uses();
    Map<Long, List<ViewCopy>> copies = copies();
    Map<Long, Long> uses = WinnowException.await(counting);
    return projections.all().stream()
        .map(
            entry ->
                new Listed(
                    entry,
                    state.catalog().views().get(entry.id()),
                    state.catalog().table(entry.layout().shown().table()),
                    new ProjectionCopies(
                        copies.getOrDefault(entry.id(), List.of()), entry.slices()),
                    uses.getOrDefault(entry.id(), 0L),
                    state.watermark(),
                    mayRead.test(entry.layout().shown().table())))
        .filter(
            one ->
                one.view != null
                    || state.learnt().containsKey(-one.entry.id())
                    || !one.indexName().isEmpty());
  }

  /** None if the leader cannot be asked. */
  private CompletableFuture<Map<Long, Long>> uses() {
    return CompletableFuture.completedFuture(ledger.leader())
        .thenCompose(
            leader -> network.call(leader, new LearningMessages.CountUses(), PATIENCE_MILLIS))
        .handle((uses, _) -> uses == null ? Map.of() : uses.counts());
  }

  /** The number of slices follows from the size, so where that is hidden, one stands for all. */
  private Stream<NamedCopy> viewCopies(LedgerState state, LongPredicate mayRead) {
    Set<Long> hidden =
        projections.all().stream()
            .filter(entry -> !mayRead.test(entry.layout().shown().table()))
            .map(Projections.Entry::id)
            .collect(Collectors.toSet());
    return copies().entrySet().stream()
        .filter(each -> state.catalog().views().get(each.getKey()) != null)
        .flatMap(each -> each.getValue().stream())
        .filter(copy -> copy.slice() == 0 || !hidden.contains(copy.view()))
        .map(
            copy ->
                new NamedCopy(
                    requireNonNull(state.catalog().views().get(copy.view())).name(),
                    copy,
                    !hidden.contains(copy.view())));
  }
}
