package winnow.door.session.transaction;

import java.util.ArrayList;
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
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;

/** All that a transaction's changes rely on. The entry that makes them checks it first. */
final class Premises {
  private static final int MAX_PREMISES = 100_000;

  /** For each, how many changes the transaction had after the first statement that relied on it. */
  private final Map<Premise, Integer> premises = new LinkedHashMap<>();

  /** All hold in this catalog, except perhaps those that were added since. */
  private @Nullable Catalog checked;

  private final List<Premise> added = new ArrayList<>();

  boolean isEmpty() {
    return premises.isEmpty();
  }

  void add(Collection<Premise> more, int changes) {
    if (premises.size() + more.size() > MAX_PREMISES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "the transaction names too many tables, views and roles");
    }
    for (Premise premise : more) {
      if (premises.putIfAbsent(premise, changes) == null) {
        added.add(premise);
      }
    }
  }

  /** Forgets what only the changes after the first so many relied on. */
  void dropSince(int changes) {
    premises.values().removeIf(made -> made > changes);
    added.retainAll(premises.keySet());
  }

  /** The ids of the tables that some premise is about. */
  Set<Long> tables() {
    return premises.keySet().stream()
        .flatMap(
            each ->
                each instanceof Premise.SameTable table ? Stream.of(table.id()) : Stream.empty())
        .collect(Collectors.toSet());
  }

  /** Finds a conflict before the commit does, and so before a large one stores its first rows. */
  void check(Catalog catalog) {
    Premise.require(catalog == checked ? added : premises.keySet(), catalog);
    checked = catalog;
    added.clear();
  }

  List<Premise> all() {
    return List.copyOf(premises.keySet());
  }
}
