package winnow.base.row;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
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

  /** What becomes of an option in a table that takes another's place, by a swap or a restore. */
  public enum Succession {
    /** It decides keys, answers or what may expire, so a successor must have it alike. */
    REQUIRED,
    /** A restore keeps it. A copy may differ. */
    OPTIONAL,
    /** It acts as time passes. A restore leaves it off, and a copy may differ. */
    RULE,
    /** It tells of one table's own numbers. */
    OWN
  }

  public static final List<TableOption> RULES = with(Succession.RULE);

  private final String sqlName = name().toLowerCase(Locale.ROOT);

  /** Its name in SQL, and in {@link Table#options}. */
  public String sqlName() {
    return sqlName;
  }

  public Succession succession() {
    return switch (this) {
      case VERSION_COLUMN, CANCEL_COLUMN, TIME_OF_DAY, EXPIRE_AFTER_BACKUP -> Succession.REQUIRED;
      case CLOSE_COLUMN -> Succession.OPTIONAL;
      case RETENTION, CLOSE_AFTER, KEEP_LOCAL -> Succession.RULE;
      case SPLIT_OLD_LOADS, NAMES_SINCE -> Succession.OWN;
    };
  }

  public static List<TableOption> with(Succession... any) {
    return Stream.of(values()).filter(one -> List.of(any).contains(one.succession())).toList();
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
