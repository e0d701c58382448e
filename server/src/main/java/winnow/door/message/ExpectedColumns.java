package winnow.door.message;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The columns that take the fields of their own names. If a row leaves one unfed while a map skips
 * one of its values, the field may have been renamed, and the column would be NULL for good.
 */
public final class ExpectedColumns {
  /** Of a doubt that only an admin can settle, and for which no message is rejected. */
  public static final SqlState UNSETTLED = SqlState.WRONG_STATE;

  private record Expected(int slot, String name) {}

  private final List<Expected> columns = new ArrayList<>();
  private final boolean inDoubt;
  private boolean forAllFields;
  private SqlState ofUnfed = SqlState.UNDEFINED_COLUMN;

  ExpectedColumns(Mapping mapping) {
    inDoubt = mapping.unknownFields() == Mapping.UnknownFields.SKIP && !mapping.skipIsStated();
  }

  void add(int slot, String name) {
    columns.add(new Expected(slot, name));
  }

  /** Says that rows need not feed the columns of other names. */
  public void keepOnly(Predicate<String> names) {
    columns.removeIf(column -> !names.test(column.name));
  }

  /** Says that the table was made to have a column for each plain field of the map's *. */
  public void coverAllFields() {
    forAllFields = true;
  }

  /** Says that an unfed column is {@link #UNSETTLED}. */
  public void waitIfUnfed() {
    ofUnfed = UNSETTLED;
  }

  /** Throws if a row that is kept may lose a value. */
  public void require(FieldValues row) {
    SkippedFields skipped = row.skipped();
    if (!inDoubt || skipped.firstInRest == null) {
      return;
    }
    if (forAllFields && skipped.firstLikeColumn != null) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN,
          "\""
              + skipped.firstLikeColumn
              + "\" is in none of the first rows, so the new table has no column for it",
          "Create the table with that column, or say --skip-unknown-columns.");
    }
    for (Expected column : columns) {
      if (!row.hasFieldFor(column.slot)) {
        throw new WinnowException(
            ofUnfed,
            ("column %s gets no value while no column takes the field %s. Name the column in the"
                    + " map, as %1$s=%1$s? if rows may lack it, or say unknown_fields skip (--skip-unknown-columns)")
                .formatted(column.name, skipped.firstInRest));
      }
    }
  }
}
