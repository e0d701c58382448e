package winnow.door.definition;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.ClosingCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.cluster.ledger.catalog.Relations;
import winnow.door.message.TimeSpelling;
import winnow.query.sql.syntax.Tokens;

/** Checks the options that a statement gives a table. */
final class TableOptionRules {
  private static final Set<Kind> VERSION_KINDS =
      Set.of(Kind.INT2, Kind.INT4, Kind.INT8, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private TableOptionRules() {}

  /** The stored form of the options that are set. Throws unless the table can take the change. */
  static Map<String, String> stored(
      Table table, ClosedPeriod closed, Map<String, String> set, List<String> reset) {
    Map<String, String> stored = new TreeMap<>();
    set.forEach((name, value) -> stored.put(name, storedValue(table, known(name), value)));
    Table changed = table.withOptions(stored, reset);
    checkVersions(changed);
    checkClosing(changed, closed);
    return stored;
  }

  /** A storage implies that all nodes know the option. */
  static void requireStorage(LedgerState state, Map<String, String> set) {
    if (set.containsKey(TableOption.KEEP_LOCAL.sqlName()) && state.storage() == null) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "keep_local needs a storage",
          "Run ALTER CLUSTER SET STORAGE first, on a cluster whose upgrade is finalized.");
    }
  }

  static void requireChangeable(String name) {
    if (known(name).isFixed()) {
      throw Tokens.unsupported(
          "changing " + name, "Make a new table, with CREATE TABLE ... WITH (...) AS.");
    }
  }

  private static TableOption known(String name) {
    TableOption option = TableOption.named(name);
    if (option == null) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "unrecognized parameter \"" + name + "\"",
          Stream.of(TableOption.values())
              .map(TableOption::sqlName)
              .collect(Collectors.joining(", ", "A table's options are ", ".")));
    }
    return option;
  }

  private static String storedValue(Table table, TableOption option, String value) {
    if (option.isFact() && ClusterLevel.current() < OldRows.LEVEL) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          option.sqlName() + " cannot be set while nodes may go back to an earlier release",
          "Run " + OldRows.FINALIZE + " first.");
    }
    return switch (option) {
      case VERSION_COLUMN, CANCEL_COLUMN, CLOSE_COLUMN -> position(table, option, value);
      case RETENTION, CLOSE_AFTER, KEEP_LOCAL -> {
        KeptTime.parse(option, value);
        yield value;
      }
      case EXPIRE_AFTER_BACKUP, SPLIT_OLD_LOADS -> onOrOff(option, value);
      case TIME_OF_DAY ->
          Stream.of(TimeSpelling.values())
              .map(TimeSpelling::word)
              .filter(value::equalsIgnoreCase)
              .findAny()
              .orElseThrow(() -> invalid(option, "full, short or unknown"));
      case NAMES_SINCE -> {
        if (!value.matches("[0-9]{1,18}")) {
          throw invalid(option, "a watermark");
        }
        yield value;
      }
    };
  }

  private static WinnowException invalid(TableOption option, String allowed) {
    return new WinnowException(
        SqlState.INVALID_PARAMETER, option.sqlName() + " must be " + allowed);
  }

  private static String onOrOff(TableOption option, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "1" -> "on";
      case "off", "false", "no", "0" -> "off";
      default -> throw invalid(option, "on or off");
    };
  }

  private static String position(Table table, TableOption option, String column) {
    int position = table.indexOf(column);
    if (position < 0) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" named in %s does not exist".formatted(column, option.sqlName()));
    }
    return Integer.toString(position);
  }

  private static void checkVersions(Table table) {
    int version = table.column(TableOption.VERSION_COLUMN);
    int cancel = table.column(TableOption.CANCEL_COLUMN);
    if (version >= 0) {
      require(
          table.key().size() > 1 && table.key().getLast() == version,
          "version_column must be the last column of the primary key, and not its only one");
      require(
          VERSION_KINDS.contains(table.types().get(version).kind()),
          "version_column must be an integer, a date or a timestamp");
    }
    if (cancel >= 0) {
      require(version >= 0, "cancel_column needs a version_column");
      require(table.types().get(cancel).kind() == Kind.BOOL, "cancel_column must be boolean");
      require(!table.key().contains(cancel), "cancel_column cannot be part of the primary key");
    }
  }

  private static void checkClosing(Table table, ClosedPeriod closed) {
    int column = table.column(TableOption.CLOSE_COLUMN);
    if (column >= 0) {
      ClosingCommand.requireClosable(table, closed, column);
    }
    if (table.option(TableOption.CLOSE_AFTER) != null) {
      require(column >= 0, "close_after needs a close_column");
      require(
          ClosingCommand.TIME_KINDS.contains(table.types().get(column).kind()),
          "close_after needs a close_column that is a date or a timestamp");
    }
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new WinnowException(Relations.BAD_DEFINITION, message);
    }
  }
}
