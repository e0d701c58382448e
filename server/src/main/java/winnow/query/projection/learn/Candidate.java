package winnow.query.projection.learn;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.LearntProjection;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;

/**
 * A projection that might be learnt.
 *
 * @param equalities how many of its first keys queries look up by
 */
public record Candidate(KeptAggregate aggregate, int equalities, String zone) {

  /** Equal for the projections that have the same groups, in whichever order of the keys. */
  record Identity(KeptAggregate rest, Set<Expr> keys, ZoneId zone) {
    static Identity of(KeptLayout layout) {
      KeptAggregate all = layout.shown();
      return new Identity(
          new KeptAggregate(all.table(), all.mode(), all.terms(), List.of(), all.calls()),
          Set.copyOf(all.keys()),
          layout.zone());
    }
  }

  Identity identity() {
    return Identity.of(layout());
  }

  public KeptLayout layout() {
    return new KeptLayout(0, aggregate, zone);
  }

  LearntProjection.Definition definition() {
    return new LearntProjection.Definition(
        Codec.encode(KeptAggregate.class, aggregate), layout().zone().getId());
  }

  /** The same, led by the equality that leaves the fewest groups. */
  Candidate ledByMostValues(List<Long> valuesOfKeys) {
    List<Expr> keys = new ArrayList<>();
    IntStream.range(0, equalities)
        .boxed()
        .sorted(Comparator.comparing(valuesOfKeys::get, Comparator.reverseOrder()))
        .forEach(key -> keys.add(aggregate.keys().get(key)));
    keys.addAll(aggregate.keys().subList(equalities, aggregate.keys().size()));
    return new Candidate(
        new KeptAggregate(
            aggregate.table(), aggregate.mode(), aggregate.terms(), keys, aggregate.calls()),
        equalities,
        zone);
  }

  /** The key by which groups are sliced and found; null if there is only a time, or none. */
  static @Nullable Expr leadingKey(List<Expr> keys) {
    return keys.stream().filter(key -> !key.type().kind().isTime()).findFirst().orElse(null);
  }

  /** Whether all of its groups follow from those of another projection. */
  boolean rollsUpFrom(KeptLayout other) {
    KeptLayout own = layout();
    KeptAggregate wider = other.stored();
    List<AggregateCall> calls = own.stored().calls();
    return wider.mode() == aggregate.mode()
        && other.holdsIn(ZoneId.of(zone))
        && aggregate.terms().containsAll(wider.terms())
        && wider.keys().containsAll(own.stored().keys())
        && wider.calls().containsAll(calls)
        && aggregate.terms().stream()
            .filter(term -> !wider.terms().contains(term))
            .map(SeenCondition::valuesOf)
            .allMatch(values -> !values.isEmpty() && wider.keys().containsAll(values));
  }

  /** Whether another projection, from which it rolls up, has no more groups. */
  boolean isSameAs(KeptLayout other) {
    return other.shown().keys().size() == aggregate.keys().size();
  }

  /** Whether a look-up finds its groups in another projection without reading all of that. */
  boolean isLedLike(KeptLayout other) {
    List<Expr> lookedUp = aggregate.keys().subList(0, equalities);
    Expr otherLead = leadingKey(other.shown().keys());
    return leadingKey(lookedUp) == null || (otherLead != null && lookedUp.contains(otherLead));
  }
}
