package winnow.door.session;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Premise;

/** All that a transaction's changes rely on. The entry that makes them checks it first. */
final class Premises {
  private static final int MAX_PREMISES = 100_000;

  /** For each, how many changes the transaction had after the first statement that relied on it. */
  private final Map<Premise, Integer> premises = new LinkedHashMap<>();

  private @Nullable Catalog checked;

  boolean isEmpty() {
    return premises.isEmpty();
  }

  void add(Collection<Premise> more, int changes) {
    if (premises.size() + more.size() > MAX_PREMISES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "the transaction names too many tables, views and roles");
    }
    more.forEach(premise -> premises.putIfAbsent(premise, changes));
  }

  /** Forgets what only the changes after the first so many relied on. */
  void dropSince(int changes) {
    premises.values().removeIf(made -> made > changes);
  }

  /** The ids of the tables that some premise is about. */
  Set<Long> tables() {
    return premises.keySet().stream()
        .flatMap(
            each ->
                each instanceof Premise.SameTable table ? Stream.of(table.id()) : Stream.empty())
        .collect(Collectors.toSet());
  }

  /** Finds a conflict before the commit does. Looks only once at each catalog. */
  void check(Catalog catalog) {
    if (catalog != checked) {
      Premise.require(premises.keySet(), catalog);
      checked = catalog;
    }
  }

  List<Premise> all() {
    return List.copyOf(premises.keySet());
  }
}
