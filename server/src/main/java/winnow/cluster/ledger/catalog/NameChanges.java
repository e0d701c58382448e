package winnow.cluster.ledger.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;

/**
 * What one commit does to the meanings of names. Only the whole commit counts: a name that it gives
 * and frees again never meant anything.
 *
 * @param relations the ids of the tables and views that may differ between the two catalogs
 * @param level the ledger's
 */
public record NameChanges(Catalog before, Catalog after, SortedSet<Long> relations, int level) {
  /** The history is searched for names to forget each time that it has gained this many. */
  private static final int NAMES_PER_SWEEP = 1024;

  /**
   * Whether some query could get another answer, so that the commit must take a sequence number to
   * tell before from after. A drop only ends answers, and a name's first use only begins them.
   */
  public boolean needsNumber() {
    return relations.stream().anyMatch(this::needsNumber);
  }

  private boolean needsNumber(long id) {
    if (after.objects().lifetimeOf(id).needsNumber()) {
      return true;
    }
    String was = Relations.name(before, id);
    String is = Relations.name(after, id);
    if (is == null || was == null) {
      return is != null
          && (before.objects().past().recalling(is).names().byName().containsKey(is)
              || Relations.id(before, is) != null);
    }
    return !is.equals(was)
        || hasAnotherQuery(id)
        || !Objects.equals(before.table(id), after.table(id));
  }

  /**
   * The later catalog with its past, for a commit whose numbers end here.
   *
   * @param filled the ids of the tables that the commit gives rows
   */
  public Catalog numbered(long endSeq, Set<Long> filled) {
    CatalogPast past = noted(endSeq, endSeq, filled);
    CatalogObjects objects = after.objects();
    for (long id : relations) {
      if (objects.lifetimeOf(id).needsNumber()) {
        objects = objects.with(id, objects.lifetimeOf(id).numbered(endSeq));
      }
    }
    return after.with(objects.with(relations.isEmpty() ? past : past.changedAt(endSeq)));
  }

  /** The same for a commit that takes no number, when this is the next to be given. */
  public Catalog unnumbered(long nextSeq) {
    // What it drops may have been read at that very watermark.
    return after.with(after.objects().with(noted(nextSeq + 1, nextSeq, Set.of())));
  }

  private CatalogPast noted(long until, long from, Set<Long> filled) {
    CatalogPast past = after.objects().past();
    for (long id : relations) {
      past = past.with(id, relationPast(id, past.of(id), from, filled.contains(id)));
      String is = Relations.name(after, id);
      past = is != null && Relations.id(before, is) == null ? past.recalling(is) : past;
    }
    past = past.with(names(past.names(), until, from, filled));
    boolean isDue =
        past.names().byName().size() / NAMES_PER_SWEEP
            > before.objects().past().names().byName().size() / NAMES_PER_SWEEP;
    return isDue && level >= ForgottenNames.LEVEL ? past.withoutOldFreedNames(after) : past;
  }

  private NameHistory names(NameHistory old, long until, long from, Set<Long> filled) {
    Map<String, Long> given = new TreeMap<>();
    NameHistory names = old;
    for (long id : relations) {
      String was = Relations.name(before, id);
      String is = Relations.name(after, id);
      if (was != null && !was.equals(is)) {
        names =
            names.freed(was, id, until).compacted(was, one -> Relations.name(after, one) != null);
      }
      if (is != null && !is.equals(was)) {
        given.put(is, id);
      }
    }
    for (Map.Entry<String, Long> name : given.entrySet()) {
      if (filled.contains(name.getValue())) {
        // A name that came with rows is never seen without them.
        names = names.freed(name.getKey(), NameHistory.GONE, from);
      }
      names = names.given(name.getKey(), name.getValue(), from);
    }
    return names;
  }

  private RelationPast relationPast(long id, RelationPast old, long seq, boolean filled) {
    if (Relations.name(after, id) == null) {
      return RelationPast.NONE;
    }
    if (Relations.name(before, id) == null) {
      return filled ? old.from(seq) : old;
    }
    Table was = before.table(id);
    Table is = after.table(id);
    if (was != null && is != null) {
      RelationPast past = old.with(columns(old.columns(), was.fields(), is.fields(), seq));
      for (int at = 0; at < was.fields().size(); at++) {
        Type type = was.fields().get(at).type();
        if (!type.equals(is.fields().get(at).type())) {
          past = past.with(new RelationPast.FormerType(at, type, seq));
        }
      }
      return past;
    }
    return hasAnotherQuery(id) ? old.from(seq) : old;
  }

  private static NameHistory columns(NameHistory old, List<Field> was, List<Field> is, long seq) {
    int[] changed =
        IntStream.range(0, is.size())
            .filter(
                at -> at >= was.size() || !was.get(at).nameInUse().equals(is.get(at).nameInUse()))
            .toArray();
    NameHistory names = old;
    for (int at : changed) {
      names = at < was.size() ? names.freed(was.get(at).name(), at, seq) : names;
    }
    for (int at : changed) {
      names = is.get(at).isDropped() ? names : names.given(is.get(at).name(), at, seq);
    }
    return names;
  }

  private boolean hasAnotherQuery(long id) {
    View was = before.views().get(id);
    View is = after.views().get(id);
    return was != null && is != null && !was.hasQueryOf(is);
  }
}
