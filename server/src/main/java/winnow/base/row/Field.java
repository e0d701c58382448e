package winnow.base.row;

import org.jspecify.annotations.Nullable;

/**
 * A named column of a table or a result. Only a table's has the further parts.
 *
 * @param defaultValue as text, with times in UTC
 * @param widened whether it has had a narrower type
 * @param longUpTo for a numeric that has outgrown a long: rows that are stored with at most so many
 *     columns still hold longs. Otherwise 0.
 * @param droppedAt the first sequence number that was given after it was dropped. It keeps its
 *     position and its stored values, but its name is free.
 */
public record Field(
    String name,
    Type type,
    boolean notNull,
    @Nullable String defaultValue,
    boolean widened,
    int longUpTo,
    @Nullable Long droppedAt) {
  /** A column that never had a value. See {@link Table#withWider}. */
  static final Field SPACER = new Field("", Type.BOOL, false).dropped(0);

  public Field(String name, Type type, boolean notNull) {
    this(name, type, notNull, null, false, 0, null);
  }

  public boolean isDropped() {
    return droppedAt != null;
  }

  /** Empty, which no SQL can spell, once it is dropped. */
  public String nameInUse() {
    return isDropped() ? "" : name;
  }

  /** Whether the table still had it when a row got this sequence number. */
  public boolean outlasts(long seq) {
    return droppedAt == null || seq < droppedAt;
  }

  public Field withName(String changed) {
    return new Field(changed, type, notNull, defaultValue, widened, longUpTo, droppedAt);
  }

  public Field withNotNull(boolean changed) {
    return new Field(name, type, changed, defaultValue, widened, longUpTo, droppedAt);
  }

  public Field withDefault(@Nullable String changed) {
    return new Field(name, type, notNull, changed, widened, longUpTo, droppedAt);
  }

  public Field dropped(long seq) {
    return new Field(name, type, false, null, widened, longUpTo, seq);
  }

  /** A dropped one, for whoever must still name it. */
  public Field revived() {
    return new Field(name, type, notNull, defaultValue, widened, longUpTo, null);
  }

  Field withType(Type changed, int changedLongUpTo) {
    return new Field(name, changed, notNull, defaultValue, true, changedLongUpTo, droppedAt);
  }

  /** Whether it can hold whatever was checked against an earlier state of the same column. */
  boolean takesValuesOf(Field earlier) {
    return name.equals(earlier.name)
        && type.holdsAllOf(earlier.type)
        && type.form() == earlier.type.form()
        && (widened || type.equals(earlier.type))
        && (earlier.notNull || !notNull)
        && (isDropped() || !earlier.isDropped());
  }
}
