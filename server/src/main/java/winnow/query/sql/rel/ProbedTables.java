package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.query.plan.Expr;

/**
 * The tables that a statement's own conditions, those outside its views, can reach. A part of the
 * plan that reads no other computes what a view's author wrote, whatever its reader writes.
 *
 * @param byColumn the ids of those with a column that such a condition may be pushed down to
 * @param byTotal the ids of those beneath a view's subquery whose value such a condition reads
 */
public record ProbedTables(Set<Long> byColumn, Set<Long> byTotal) {
  public static final ProbedTables NONE = new ProbedTables(Set.of(), Set.of());

  /** A condition on any of some variables is one on the others. */
  private record Link(BitSet from, BitSet to) {}

  /** Takes a whole statement, before any condition has been moved. */
  public static ProbedTables of(Rel statement) {
    BitSet probed = new BitSet();
    addTested(statement, probed);
    List<Link> links = new ArrayList<>(all(statement).flatMap(ProbedTables::definitions).toList());
    spread(probed, links);
    Set<Long> byTotal =
        tables(
            all(statement)
                .filter(Rel.Fence.class::isInstance)
                .flatMap(ProbedTables::droppable)
                .filter(rel -> rel instanceof Rel.Aggregate total && total.keys().isEmpty())
                .filter(total -> total.yielded().intersects(probed))
                .flatMap(ProbedTables::all));
    all(statement).forEach(rel -> rel.exprs().forEach(expr -> addEqualities(expr, links)));
    spread(probed, links);
    return new ProbedTables(
        tables(
            all(statement)
                .filter(rel -> rel instanceof Rel.Scan && rel.yielded().intersects(probed))),
        byTotal);
  }

  /** Values that are only shown, sorted by or grouped by narrow nothing. */
  private static void addTested(Rel rel, BitSet into) {
    switch (rel) {
      case Rel.Fence _ -> {
        return;
      }
      case Rel.Extend _, Rel.Sort _ -> {}
      case Rel.Aggregate groups ->
          into.or(
              Exprs.reads(new Rel.Aggregate(groups.input(), List.of(), groups.calls()).exprs()));
      default -> into.or(Exprs.reads(rel.exprs()));
    }
    rel.inputs().forEach(input -> addTested(input, into));
  }

  private static Stream<Link> definitions(Rel rel) {
    if (rel instanceof Rel.Extend extend) {
      return extend.defs().stream()
          .map(def -> new Link(Exprs.reads(def.variable()), Exprs.reads(def.value())));
    }
    return Stream.of(new Link(RowNumbers.madeBy(rel), Exprs.reads(rel.exprs())));
  }

  private static void addEqualities(Expr expr, List<Link> links) {
    if (Equality.of(expr) != null) {
      links.add(new Link(Exprs.reads(expr), Exprs.reads(expr)));
    } else {
      expr.operands().forEach(operand -> addEqualities(operand, links));
    }
  }

  private static void spread(BitSet variables, List<Link> links) {
    for (int before = -1; before < variables.cardinality(); ) {
      before = variables.cardinality();
      for (Link link : links) {
        if (link.from.intersects(variables)) {
          variables.or(link.to);
        }
      }
    }
  }

  /** The operators whose rows a later one may leave out. */
  private static Stream<Rel> droppable(Rel rel) {
    return Sealing.dropsRows(rel)
        ? all(rel)
        : rel.inputs().stream().flatMap(ProbedTables::droppable);
  }

  private static Stream<Rel> all(Rel rel) {
    List<Rel> found = new ArrayList<>(List.of(rel));
    for (int i = 0; i < found.size(); i++) {
      found.addAll(found.get(i).inputs());
    }
    return found.stream();
  }

  private static Set<Long> tables(Stream<Rel> operators) {
    return operators
        .flatMap(rel -> rel instanceof Rel.Scan scan ? Stream.of(scan.table().id()) : Stream.of())
        .collect(Collectors.toUnmodifiableSet());
  }
}
