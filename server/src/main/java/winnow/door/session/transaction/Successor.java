package winnow.door.session.transaction;

import com.google.common.primitives.Doubles;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.TableOption.Succession;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.door.message.TimeSpelling;
import winnow.door.session.upgraded.OldTables;

/** A table that takes the place of a source, and must mean the same to its feeds and readers. */
record Successor(Table table, Table source) {
  /** With the spelling that the source's rows have, which are in the copy now. */
  static Successor copy(LedgerState state, Table copy, Table source) {
    // Below that level no table can state a spelling, and old releases may have filled both.
    return state.releases().level() < OldRows.LEVEL
        ? new Successor(copy, source)
        : new Successor(copy, new OldTables(state).spellingOf(source).statedIn(source));
  }

  /** Whether it has columns with the names of the source's key, and so can take the same feeds. */
  boolean hasKeyColumns() {
    return source.key().stream().allMatch(at -> table.indexOf(source.fields().get(at).name()) >= 0);
  }

  /** Whether it has as many columns as the source, and as many in its key. */
  boolean hasShape() {
    return table.key().size() == source.key().size()
        && table.columnsInUse().length == source.columnsInUse().length;
  }

  /** Until it has the name, a spelling that the table states may be that of its own feeds. */
  Successor beforeRename() {
    return TimeSpelling.of(source) == TimeSpelling.FULL
        ? new Successor(table, TimeSpelling.of(table).statedIn(source))
        : this;
  }

  /** Throws unless it has the source's required options and defaults. It may add others. */
  void requireMeaning() {
    requireOptions();
    source.visible().fields().forEach(this::requireDefault);
  }

  /** A feed that leaves the column out would store another value from then on. */
  private void requireDefault(Field old) {
    int place = table.indexOf(old.name());
    String value = old.defaultValue();
    if (value != null && place >= 0 && !hasDefault(table.fields().get(place), old)) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "table \"%s\" cannot give way to one that lacks the default of its column \"%s\", %s"
              .formatted(source.name(), old.name(), value),
          "Give the new table that with ALTER TABLE ... ALTER COLUMN ... SET DEFAULT. To go on without it, SET winnow.check_copies = off.");
    }
  }

  /** A wider number has more zeros. Another kind of value may be meant to differ. */
  private static boolean hasDefault(Field field, Field old) {
    String own = field.defaultValue();
    String wanted = Objects.requireNonNull(old.defaultValue());
    if (own == null || own.equals(wanted)) {
      return own != null;
    }
    Kind kind = field.type().kind();
    Kind oldKind = old.type().kind();
    if (kind.isNumber() && oldKind.isNumber()) {
      return Objects.equals(Doubles.tryParse(own), Doubles.tryParse(wanted));
    }
    return kind != oldKind && !(kind.isText() && oldKind.isText());
  }

  private void requireOptions() {
    Map<String, String> wanted = source.shownOptions();
    Map<String, String> own = TimeSpelling.of(table).statedIn(table).shownOptions();
    StringJoiner lacking = new StringJoiner(", ");
    boolean isFixed = false;
    for (TableOption option : TableOption.with(Succession.REQUIRED)) {
      String value = wanted.get(option.sqlName());
      if (value != null && binds(option, value) && !value.equals(own.get(option.sqlName()))) {
        String written = option.namesColumn() ? Identifiers.quoteIfNeeded(value) : value;
        lacking.add(option.sqlName() + " = " + written);
        isFixed |= option.isFixed();
      }
    }
    if (lacking.length() > 0) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "table \"%s\" cannot give way to one that lacks its %s".formatted(source.name(), lacking),
          "Give the new table that with %s (%s). To go on without it, SET winnow.check_copies = off."
              .formatted(isFixed ? "CREATE TABLE ... WITH" : "ALTER TABLE ... SET", lacking));
    }
  }

  private boolean binds(TableOption option, String value) {
    return option == TableOption.TIME_OF_DAY
        ? TimeSpelling.mattersIn(table)
        : option.namesColumn() || !value.equals("off");
  }
}
