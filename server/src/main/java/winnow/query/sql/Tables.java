package winnow.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.cluster.ledger.catalog.View;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.Mode;
import winnow.query.plan.Plan.Scan;
import winnow.query.sql.FromBinder.Rows;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RowNumbers;
import winnow.query.sql.rel.Sealing;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Tokens;

/** Finds what a table's name stands for. */
final class Tables {
  static final Map<String, Mode> MODES =
      Map.of(
          "public",
          Mode.WINNERS,
          "raw",
          Mode.RAW,
          "keys",
          Mode.KEYS,
          "excluded",
          Mode.EXCLUDED,
          "latest",
          Mode.LATEST);

  private final BindingContext statement;
  private final Scope scope;

  Tables(BindingContext statement, Scope scope) {
    this.statement = statement;
    this.scope = scope;
  }

  /** A name without a schema is a WITH entry, or else in pg_catalog, or else in public. */
  Rows find(QuerySyntax.Named named) {
    String name = named.name();
    Rows rows;
    if (named.schema() != null) {
      rows = find(named.schema(), name);
    } else {
      WithEntry entry = scope.withEntry(name);
      if (entry != null) {
        return Rows.of(entry.use(statement.variables()));
      }
      rows = name.startsWith("pg_") ? find("pg_catalog", name) : null;
      rows = rows != null ? rows : find("public", name);
    }
    if (rows == null) {
      String written = named.schema() == null ? name : named.schema() + "." + name;
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + written + "\" does not exist");
    }
    return rows;
  }

  private @Nullable Rows find(String schema, String name) {
    Mode mode = MODES.get(schema);
    if (mode != null) {
      return relation(name, mode);
    }
    Rows rows = builtIn(schema, name);
    View view = scope.view();
    return rows != null && view != null && statement.outgrownViews().contains(view.id())
        ? starringOnly(view.fields(), rows)
        : rows;
  }

  private static Rows starringOnly(List<Field> fields, Rows rows) {
    List<String> kept = fields.stream().map(Field::name).toList();
    List<Names.Column> columns =
        rows.names().columns().stream()
            .map(
                one ->
                    kept.contains(one.name())
                        ? one
                        : new Names.Column(one.name(), one.value(), true))
            .toList();
    return new Rows(rows.rel(), new Names(List.of(), columns));
  }

  private @Nullable Rows builtIn(String schema, String name) {
    QuerySyntax view = BuiltIns.view(schema, name);
    List<Field> empty = BuiltIns.emptyTable(schema, name);
    if (view != null || empty != null) {
      statement.noteCatalogRead();
    }
    if (view != null) {
      return Introspection.withTableOid(
          new QueryBinder(statement).bind(view, Scope.EMPTY).computed(statement.variables()),
          name,
          statement.variables());
    }
    List<Field> fields = empty != null ? empty : statement.schemas().system().fields(schema, name);
    if (fields == null) {
      return null;
    }
    List<Type> types = fields.stream().map(Field::type).toList();
    List<Ref> columns = statement.variables().fresh(types);
    Plan plan =
        empty != null
            ? new Plan.Values(List.of(), types)
            : new Plan.SystemScan(schema, name, types);
    Rel rel = new Rel.Source(plan, columns);
    return Introspection.withTableOid(
        new Bound(rel, List.copyOf(columns), fields.stream().map(Field::name).toList()),
        name,
        statement.variables());
  }

  /**
   * A user's table or view. A view's text sees the names and columns that there were when it was
   * made.
   */
  private @Nullable Rows relation(String written, Mode mode) {
    View.Source source = scope.view() == null ? null : scope.view().reads().get(written);
    Catalog catalog = statement.schemas().catalog();
    String name = source == null ? catalog.names().relation(written) : source.name(catalog);
    if (name == null) {
      return null;
    }
    catalog.names().requireReadable(Relations.requireId(catalog, name), written);
    Table table = catalog.tables().get(name);
    View view = mode == Mode.WINNERS ? catalog.views().get(name) : null;
    Rows rows = table != null ? scan(table, mode, source) : view != null ? expand(view) : null;
    if (rows == null) {
      return null;
    }
    statement.noteRelation(name, scope.view() != null);
    if (source == null || table != null) {
      return source == null ? rows : rows.as(written, List.of());
    }
    List<Names.Column> columns = new ArrayList<>(rows.names().columns());
    columns.subList(source.columns().size(), Relations.require(catalog, name).size()).clear();
    return new Rows(rows.rel(), new Names(List.of(), columns)).as(written, source.columns());
  }

  /** Refuses a plan that reads a column whose name is in doubt at the query's watermark. */
  static void requireReadable(Plan plan, PastNames names) {
    if (plan instanceof Scan scan) {
      scan.columns().forEach(column -> names.requireReadable(scan.table(), column));
    }
    plan.children().forEach(child -> requireReadable(child, names));
  }

  private Rows expand(View view) {
    List<String> names = view.fields().stream().map(Field::name).toList();
    if (!statement.expandsViews()) {
      List<Type> types = view.fields().stream().map(Field::type).toList();
      List<Ref> columns = statement.variables().fresh(types);
      Rel unread = new Rel.Source(new Plan.SystemScan("public", view.name(), types), columns);
      return Rows.of(new Bound(unread, List.copyOf(columns), names));
    }
    Bound rows = bind(view).computed(statement.variables());
    Rel rel = new ConstantTimes(view).fix(rows.rel());
    statement.noteView(rel);
    if (RowNumbers.mayBeFollowed(rel, rows.outputs())) {
      rel = statement.numberedView(view.name(), rel, rows.outputs());
    }
    Rel safe = statement.isForOutsider() && scope.view() == null ? Sealing.of(rel) : rel;
    return Rows.of(new Bound(new Rel.Fence(safe, false), rows.outputs(), names));
  }

  /**
   * A view does not record the columns of the built-in tables that it reads. If a release has added
   * some to its {@code *}, that stands for just those that the view has.
   */
  private Bound bind(View view) {
    QuerySyntax query = new QueryParser(new Tokens(view.sql())).statement();
    Bound rows = statement.apart(() -> new QueryBinder(statement).bind(query, scope.inside(view)));
    List<String> names = view.fields().stream().map(Field::name).toList();
    if (statement.outgrownViews().contains(view.id())
        ? rows.names().equals(names)
        : rows.names().size() == names.size()) {
      return rows;
    } else if (statement.outgrownViews().add(view.id())) {
      return bind(view);
    }
    throw new WinnowException(
        SqlState.WRONG_STATE,
        "view \"%s\" reads * of a built-in table that has other columns in this release"
            .formatted(view.name()),
        "Name its columns, with CREATE OR REPLACE VIEW.");
  }

  /** The columns that follow a table's own. They are hidden where the mode drops losers. */
  static List<Integer> systemColumns(Table table, Mode mode, PastNames past) {
    boolean showsReplaced =
        table.isVersioned()
            && past.columns(table).stream()
                .noneMatch(own -> own.name().equals(PlanText.REPLACED_VERSION));
    return switch (mode) {
      case WINNERS -> showsReplaced ? List.of(Scan.SEQ, Scan.REPLACED_VERSION) : List.of(Scan.SEQ);
      case LATEST, UNCANCELLED -> List.of(Scan.SEQ);
      case RAW, KEYS -> List.of(Scan.SEQ, Scan.EXCLUDED);
      case EXCLUDED -> List.of(Scan.SEQ, Scan.WINNER_SEQ, Scan.DIFFERS);
    };
  }

  /** A scan always has today's types, so a column of the past is cast to the one that it had. */
  private Rows scan(Table table, Mode mode, View.@Nullable Source source) {
    Catalog catalog = statement.schemas().catalog();
    PastNames past =
        source == null ? catalog.names() : new PastNames(catalog, PastNames.Moment.NOW);
    if (mode == Mode.LATEST && !table.isVersioned()) {
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE,
          "relation \"latest." + table.name() + "\" does not exist",
          "Only a table that was made WITH (version_column = ...) has one.");
    }
    if (mode == Mode.LATEST) {
      UnsavedKeys.requireAmendments(statement.schemas().catalog(), table);
    }
    List<Integer> columns =
        Rel.concat(
            IntStream.range(0, table.fields().size()).boxed().toList(),
            systemColumns(table, mode, past));
    List<Ref> variables =
        statement.variables().fresh(columns.stream().map(at -> Scan.typeOf(table, at)).toList());
    List<Names.Column> names = new ArrayList<>();
    for (PastNames.ColumnName own : source == null ? past.columns(table) : columnsOf(source)) {
      if (mode != Mode.KEYS || table.key().contains(own.position())) {
        Ref stored = variables.get(own.position());
        Type type = catalog.names().typeOf(table, own.position());
        Expr value = type.equals(stored.type()) ? stored : Typing.cast(stored, type);
        names.add(new Names.Column(own.name(), value, own.later(), own.later()));
      }
    }
    for (int at = table.fields().size(); at < columns.size(); at++) {
      String name = PlanText.columnName(table, columns.get(at));
      names.add(new Names.Column(name, variables.get(at), mode.dropsLosers()));
    }
    return new Rows(new Rel.Scan(table, mode, columns, variables), new Names(List.of(), names));
  }

  private static List<PastNames.ColumnName> columnsOf(View.Source source) {
    return IntStream.range(0, source.columns().size())
        .mapToObj(at -> new PastNames.ColumnName(source.columns().get(at), at, false))
        .filter(column -> !column.name().isEmpty())
        .toList();
  }
}
