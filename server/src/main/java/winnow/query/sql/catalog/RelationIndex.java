package winnow.query.sql.catalog;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.query.plan.Datum;
import winnow.query.sql.RelationOids;

/** Finds the tables and views that a name or an oid may belong to. It may find too many. */
final class RelationIndex {
  private static final int CATALOGS_KEPT = 4;

  /** Weak keys are compared by identity, so a look-up does not read the catalog. */
  private static final LoadingCache<Catalog, RelationIndex> KEPT =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumSize(CATALOGS_KEPT)
          .build(RelationIndex::new);

  private final ImmutableListMultimap<Long, String> byOid;
  private final ImmutableSortedSet<String> names;
  private final NavigableMap<String, String> byIndexName = new TreeMap<>();

  private RelationIndex(Catalog catalog) {
    ImmutableListMultimap.Builder<Long, String> all = ImmutableListMultimap.builder();
    catalog.tables().values().forEach(table -> all.put(RelationOids.of(table), table.name()));
    catalog.views().all().forEach(view -> all.put(RelationOids.of(view), view.name()));
    for (Table table : catalog.tables().values()) {
      for (TableIndex index : table.indexes()) {
        all.put(RelationOids.owner(RelationOids.of(table, index)), table.name());
        byIndexName.put(index.name(), table.name());
      }
    }
    byOid = all.build();
    names = ImmutableSortedSet.copyOf(byOid.values());
  }

  static RelationIndex of(Catalog catalog) {
    return KEPT.get(catalog);
  }

  /** For an oid, as a number or as text, or a name, with or without its schema. */
  Stream<String> owners(Datum value) {
    return switch (value) {
      case Datum.Word(long oid) -> byOid.get(RelationOids.owner(oid)).stream();
      case Datum.Bytes bytes -> owners(bytes.toString());
      default -> Stream.of();
    };
  }

  private Stream<String> owners(String text) {
    Long oid = Longs.tryParse(text);
    Stream<String> named =
        Stream.of(text, text.substring(text.indexOf('.') + 1))
            .flatMap(
                name ->
                    Stream.of(
                        name,
                        withoutEnd(name, RelationOids.KEY_SUFFIX),
                        byIndexName.getOrDefault(name, name)))
            .filter(names::contains);
    return oid == null ? named : Stream.concat(named, owners(new Datum.Word(oid)));
  }

  /** For the names that have no schema and begin so. */
  Stream<String> ownersByPrefix(String prefix) {
    Stream<String> ofKeys =
        IntStream.rangeClosed(1, RelationOids.KEY_SUFFIX.length())
            .mapToObj(length -> withoutEnd(prefix, RelationOids.KEY_SUFFIX.substring(0, length)))
            .filter(names::contains);
    Stream<String> ofIndexes =
        byIndexName.tailMap(prefix).entrySet().stream()
            .takeWhile(index -> index.getKey().startsWith(prefix))
            .map(Map.Entry::getValue);
    return Streams.concat(
        ofKeys,
        ofIndexes,
        names.tailSet(prefix).stream().takeWhile(name -> name.startsWith(prefix)));
  }

  private static String withoutEnd(String text, String end) {
    return text.endsWith(end) ? text.substring(0, text.length() - end.length()) : text;
  }
}
