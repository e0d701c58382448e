package winnow.door.message;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import winnow.base.row.Table;

/**
 * Reads Debezium's deletions as rows, for a map that has {@code $deleted}. A deletion has its
 * values in {@code before}, and only a later field says that it is one. So every row's {@code
 * before} is read too, into slots past the table's, and a deletion then takes its values from
 * there.
 *
 * @param width of the table. A column's value before is so many slots on.
 * @param fromAfter the slots whose fields lie in {@code after}
 */
record Deletions(int width, List<Integer> fromAfter) {
  private static final String AFTER = "after";
  private static final String BEFORE = "before";
  private static final String OPERATION = "op";
  private static final String PAYLOAD = "payload";
  static final String DELETE = "d";

  /** The slot of the field {@code op}. */
  int operation() {
    return 2 * width;
  }

  /** The names on the way to a part of the change. A map may name Kafka Connect's payload. */
  private static List<String> part(Mapping mapping, String name) {
    boolean inPayload =
        mapping.fields().stream()
            .anyMatch(field -> startsWith(field.names(), List.of(PAYLOAD, AFTER)));
    return inPayload ? List.of(PAYLOAD, name) : List.of(name);
  }

  private static boolean startsWith(List<String> names, List<String> first) {
    return Collections.indexOfSubList(names, first) == 0;
  }

  static FieldPath operationField(Mapping mapping) {
    return new FieldPath(part(mapping, OPERATION), false);
  }

  static boolean isInAfter(Mapping mapping, FieldPath field) {
    List<String> after = part(mapping, AFTER);
    return !field.outside()
        && field.names().size() > after.size()
        && startsWith(field.names(), after);
  }

  static FieldPath inBefore(Mapping mapping, List<String> inAfter) {
    List<String> names = new ArrayList<>(inAfter);
    names.set(part(mapping, AFTER).size() - 1, BEFORE);
    return new FieldPath(names, false);
  }

  /**
   * Throws unless each deletion will be stored, and under another key than the row that it ends.
   */
  static void requireKept(Mapping mapping, Table table, Map<Integer, FieldPath> mapped) {
    FieldPath version = mapped.get(table.key().getLast());
    Mapping.require(
        table.key().size() > 1
            && version != null
            && !isInAfter(mapping, version)
            && !version.isComputed()
            && !version.toString().equals("$key"),
        "with $deleted, the key's last column must be a version from outside after, as in"
            + " version = source.lsn. A deletion would otherwise lose as a duplicate");
    Mapping.require(
        mapping.where().getOrDefault(operationField(mapping), List.of(DELETE)).contains(DELETE)
            && mapping.where().keySet().stream().noneMatch(field -> isInAfter(mapping, field)),
        "with $deleted, where must keep op = d, and cannot test a field of after");
    Mapping.require(
        mapping.rest().isEmpty() || startsWith(mapping.rest(), part(mapping, AFTER)),
        "with $deleted, * can only be after, or lie in it");
  }
}
