package winnow.door.message;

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
  static final String AFTER = "after";
  static final String BEFORE = "before";
  static final FieldPath OPERATION = new FieldPath(List.of("op"), false);
  static final String DELETE = "d";

  /** The slot of {@link #OPERATION}. */
  int operation() {
    return 2 * width;
  }

  static boolean isInAfter(FieldPath field) {
    return !field.outside() && field.names().size() > 1 && field.names().getFirst().equals(AFTER);
  }

  /**
   * Throws unless each deletion will be stored, and under another key than the row that it ends.
   */
  static void requireKept(Mapping mapping, Table table, Map<Integer, FieldPath> mapped) {
    Mapping.require(
        mapping.fields().stream()
            .noneMatch(field -> field.toString().matches("payload\\.(?:after|op)(?:\\..*)?")),
        "with $deleted, write after.id and not payload.after.id");
    FieldPath version = mapped.get(table.key().getLast());
    Mapping.require(
        table.key().size() > 1
            && version != null
            && !isInAfter(version)
            && !version.isComputed()
            && !version.toString().equals("$key"),
        "with $deleted, the key's last column must be a version from outside after, as in"
            + " version = source.lsn. A deletion would otherwise lose as a duplicate");
    Mapping.require(
        mapping.where().getOrDefault(OPERATION, List.of(DELETE)).contains(DELETE)
            && mapping.where().keySet().stream().noneMatch(Deletions::isInAfter),
        "with $deleted, where must keep op = d, and cannot test a field of after");
    Mapping.require(
        mapping.rest().isEmpty() || mapping.rest().getFirst().equals(AFTER),
        "with $deleted, * can only be after, or lie in it");
  }
}
