package winnow.door.definition;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.base.value.ValueWriter;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ColumnCommand;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ColumnRules;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.View;
import winnow.door.copy.Target;
import winnow.door.session.CellReaders;
import winnow.door.session.syntax.Cell;
import winnow.door.session.syntax.Statement;
import winnow.query.engine.QueryEngine;
import winnow.query.projection.Projections;
import winnow.query.rewrite.TypedCalls;
import winnow.query.sql.syntax.Tokens;

/** What statements do to a table's columns, and to the views that read those. */
final class ColumnDefinitions {
  private static final int LEVEL = 4;
  private static final int MAX_COLUMNS = 1600;

  /** Every plan that scans a table carries its defaults. */
  private static final int MAX_DEFAULT_BYTES = 1 << 10;

  private static final String REMAKE =
      "Drop the view, and make it again after the change, in one transaction.";

  private final RelationDefinitions relations;
  private final CatalogEdit edit;
  private final QueryEngine engine;

  ColumnDefinitions(RelationDefinitions relations) {
    this.relations = relations;
    edit = relations.edit();
    engine = relations.node().engine();
  }

  /** The new table, without an id or options. */
  Table of(Statement.CreateTable create) {
    checkWidth(create.fields().size());
    if (!create.defaults().isEmpty()) {
      ClusterLevel.require(LEVEL, "a column's DEFAULT");
    }
    List<Field> fields = new ArrayList<>(create.fields());
    fields.replaceAll(field -> field.withDefault(text(field, create.defaults().get(field.name()))));
    Table table = new Table(0, create.name(), fields, create.key());
    ColumnRules.requireNoDefaultInKey(table);
    return table;
  }

  void apply(Table table, Statement.ColumnChange change) {
    switch (change) {
      case Statement.NewColumn column -> add(table, column);
      case Statement.DropColumn drop -> drop(table, drop);
      case Statement.SetType set -> widen(table, set);
      case Statement.SetNotNull set -> setNotNull(table, set);
      case Statement.SetDefault set -> setDefault(table, set);
    }
  }

  private void add(Table table, Statement.NewColumn column) {
    SqlState exists = SqlState.DUPLICATE_COLUMN;
    String name = column.field().name();
    if (table.indexOf(name) >= 0) {
      edit.skipOrFail(
          column.ifNotExists(),
          exists,
          "column \"" + name + "\" of relation \"" + table.name() + "\" already exists");
    } else {
      checkWidth(table.fields().size() + 1);
      edit.changes()
          .add(
              new CatalogCommand.AddColumn(table.id(), column.field()),
              table.name(),
              column.ifNotExists() ? exists : null);
    }
  }

  private void drop(Table table, Statement.DropColumn drop) {
    int position = table.indexOf(drop.column());
    if (position < 0) {
      edit.skipOrFail(
          drop.ifExists(), SqlState.UNDEFINED_COLUMN, ColumnRules.missing(table, drop.column()));
      return;
    }
    change(table, new ColumnCommand.DropColumn(table.id(), drop.column()));
    for (View view : readers(table)) {
      if (edit.catalog().views().get(view.id()) != null
          && ofView(
              view, () -> engine.readsColumn(edit.catalog(), rowsOf(view), table.id(), position))) {
        if (!drop.cascade()) {
          throw new WinnowException(
              Relations.DEPENDED_ON,
              "cannot drop column \"%s\" because view \"%s\" depends on it"
                  .formatted(drop.column(), view.name()),
              "Use DROP ... CASCADE to drop the dependent views too.");
        }
        relations.dropAlong(view);
      }
    }
  }

  private void widen(Table table, Statement.SetType set) {
    if (field(table, set.column()).type().equals(set.type())) {
      return;
    }
    Catalog before = edit.catalog();
    change(table, new ColumnCommand.WidenColumn(table.id(), set.column(), set.type()));
    checkWidth(Objects.requireNonNull(edit.catalog().table(table.id())).fields().size());
    for (View view : readers(table)) {
      List<Field> fields = ofView(view, () -> fieldsOf(view));
      requireSameAnswers(view, before);
      if (!fields.equals(view.fields())) {
        edit.add(new RelationCommand.RetypeView(view.id(), fields), view.name(), null);
      }
    }
  }

  private void requireSameAnswers(View view, Catalog before) {
    Multiset<TypedCalls.Call> was = ofView(view, () -> engine.typedCalls(before, rowsOf(view)));
    Multiset<TypedCalls.Call> is = engine.typedCalls(edit.catalog(), rowsOf(view));
    if (!was.equals(is)) {
      Multiset<TypedCalls.Call> changed =
          Multisets.sum(Multisets.difference(was, is), Multisets.difference(is, was));
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "view \"%s\" could give other answers, since its \"%s\" would work on another type"
              .formatted(view.name(), changed.iterator().next().function()),
          REMAKE + " Cast that operand to keep its type.");
    }
  }

  private List<Field> fieldsOf(View view) {
    if (view.materialized()) {
      Projections.plan(edit.catalog(), view);
    }
    return engine.prepare(edit.catalog(), rowsOf(view), List.of()).fields();
  }

  private void setNotNull(Table table, Statement.SetNotNull set) {
    if (field(table, set.column()).notNull() == set.notNull()) {
      return;
    } else if (set.notNull()) {
      throw Tokens.unsupported(
          "ALTER COLUMN ... SET NOT NULL", "Stored rows, and those on their way, may have NULLs.");
    }
    change(table, new ColumnCommand.AllowNulls(table.id(), set.column()));
    readers(table).forEach(view -> ofView(view, () -> fieldsOf(view)));
  }

  private void setDefault(Table table, Statement.SetDefault set) {
    Field field = field(table, set.column());
    String value = text(field, set.value());
    if (!Objects.equals(value, field.defaultValue())) {
      change(table, new ColumnCommand.SetDefault(table.id(), set.column(), value));
    }
  }

  /** The constant as an INSERT would store it, in a form that reads the same in every session. */
  private @Nullable String text(Field field, Cell.@Nullable Literal constant) {
    if (constant == null) {
      return null;
    }
    Column value =
        new CellReaders(field.type(), false, edit.session().variables().zone()).valueOf(constant);
    String text = ValueWriter.text(field.type(), ZoneOffset.UTC).string(value, 0);
    // By the value with its padding, so that the stored text is taken again when it is restored.
    int size = field.type().kind() == Kind.BYTEA ? text.length() / 2 - 1 : text.length();
    if (size > MAX_DEFAULT_BYTES) {
      throw Target.tooLarge("a default", MAX_DEFAULT_BYTES);
    }
    return field.type().kind() == Kind.CHAR ? CharMatcher.is(' ').trimTrailingFrom(text) : text;
  }

  private void change(Table table, ColumnCommand command) {
    ClusterLevel.require(LEVEL, "changing a column");
    edit.premises().add(Premise.subscriptions(edit.state().catalog()));
    for (Subscription subscription : Subscription.all(edit.catalog())) {
      if (subscription.writesTo(table.name()) && !subscription.table().equals(table.name())) {
        throw new WinnowException(
            Relations.DEPENDED_ON,
            "subscription \"%s\" keeps its rejected messages in table \"%s\""
                .formatted(subscription.name(), table.name()));
      }
    }
    edit.add(command, table.name(), null);
  }

  /**
   * The views that show a table, also through others. No further one may come before the commit.
   */
  private List<View> readers(Table table) {
    Catalog real = edit.state().catalog();
    Map<Long, View> found = new LinkedHashMap<>();
    for (Deque<Long> open = new ArrayDeque<>(List.of(table.id())); !open.isEmpty(); ) {
      long id = open.pop();
      String name = Relations.name(real, id);
      if (name != null) {
        edit.relyOnRelation(name);
        edit.premises()
            .add(
                new Premise.NoOtherReader(
                    name, id, Relations.readers(real, id).stream().map(View::id).toList()));
      }
      for (View view : Relations.readers(edit.catalog(), id)) {
        if (found.putIfAbsent(view.id(), view) == null) {
          open.add(view.id());
        }
      }
    }
    return List.copyOf(found.values());
  }

  private static String rowsOf(View view) {
    return "TABLE public." + Identifiers.quote(view.name());
  }

  /** Plans a view over the changed table. */
  private static <T> T ofView(View view, Supplier<T> planning) {
    try {
      return planning.get();
    } catch (WinnowException failure) {
      if (!failure.state().code().matches("(0A|42).*")) {
        throw failure;
      }
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "view \"" + view.name() + "\" would no longer work: " + failure.getMessage(),
          REMAKE);
    }
  }

  private static Field field(Table table, String column) {
    return table.fields().get(ColumnRules.position(table, column));
  }

  private static void checkWidth(int columns) {
    if (columns > MAX_COLUMNS) {
      throw new WinnowException(
          SqlState.TOO_MANY_COLUMNS,
          "tables can have at most " + MAX_COLUMNS + " columns",
          "Dropped columns count too.");
    }
  }
}
