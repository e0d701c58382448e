package winnow.base.row;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What CREATE TABLE ... WITH and ALTER TABLE ... SET can say of a table. */
public enum TableOption {
  VERSION_COLUMN,
  CANCEL_COLUMN,
  RETENTION,
  EXPIRE_AFTER_BACKUP,
  KEEP_LOCAL,
  CLOSE_COLUMN,
  CLOSE_AFTER,
  TIME_OF_DAY,
  SPLIT_OLD_LOADS,
  NAMES_SINCE;

  /** Those that act as time passes. A restore leaves them off. */
  public static final List<TableOption> RULES = List.of(RETENTION, CLOSE_AFTER, KEEP_LOCAL);

  private final String sqlName = name().toLowerCase(Locale.ROOT);

  /** Its name in SQL, and in {@link Table#options}. */
  public String sqlName() {
    return sqlName;
  }

  /** Whether it names a column. That is stored by its position, which a rename leaves alone. */
  public boolean namesColumn() {
    return sqlName.endsWith("_column");
  }

  /** Whether only CREATE TABLE can give it, since a change would change past answers. */
  public boolean isFixed() {
    return this == VERSION_COLUMN || this == CANCEL_COLUMN;
  }

  /** Whether it states what an earlier release did not record. 0.7.0 cannot list such a table. */
  public boolean isFact() {
    return this == TIME_OF_DAY || this == SPLIT_OLD_LOADS || this == NAMES_SINCE;
  }

  public static @Nullable TableOption named(String sqlName) {
    for (TableOption option : values()) {
      if (option.sqlName.equals(sqlName)) {
        return option;
      }
    }
    return null;
  }
}
