package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Relations;
import winnow.door.copy.Target;
import winnow.door.session.syntax.Statement.ColumnDefinition;
import winnow.door.session.syntax.Statement.Definition;
import winnow.query.sql.Types;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;
import winnow.query.sql.syntax.TypeParser;

/** The statements that define tables and views, after their first word. For one statement. */
final class RelationGrammar {
  private static final int MAX_VIEW_BYTES = 1 << 18;
  private static final String CONSTRAINTS = "The constraints are NOT NULL and one PRIMARY KEY.";
  private static final String ALTERATIONS =
      "A table can be renamed, and its options can be set. A column can be added, renamed, widened"
          + " or dropped, and takes DROP NOT NULL, SET DEFAULT and DROP DEFAULT."
          + " A table also takes EXPIRE BEFORE and CLOSE column BEFORE.";

  private final Tokens in;
  private List<String> key = List.of();
  private final Map<String, Cell.Literal> defaults = new HashMap<>();
  private boolean timeHasDefault;

  RelationGrammar(Tokens in) {
    this.in = in;
  }

  Definition parse(String verb) {
    boolean replace = verb.equals("create") && in.accept("or", "replace");
    if (verb.equals("create") && !replace && in.accept("index")) {
      return createIndex();
    } else if (verb.equals("create") && in.sees("unique", "index")) {
      throw Tokens.unsupported("CREATE UNIQUE INDEX", "Only the primary key is kept unique.");
    } else if (verb.equals("drop") && in.accept("index")) {
      return dropIndexes();
    }
    if (verb.equals("refresh")) {
      return refresh();
    }
    RelationKind kind =
        in.accept("view")
            ? RelationKind.VIEW
            : !replace && in.accept("materialized", "view")
                ? RelationKind.MATERIALIZED_VIEW
                : RelationKind.TABLE;
    if (kind == RelationKind.TABLE && (replace || !in.accept("table"))) {
      String hint =
          in.sees("materialized") ? "Drop it and create it again, in one transaction." : null;
      throw in.unsupportedHere(
          replace ? "CREATE OR REPLACE " : verb.toUpperCase(Locale.ROOT) + " ", hint);
    }
    return switch (verb) {
      case "create" ->
          switch (kind) {
            case TABLE -> createTable();
            case VIEW -> createView(replace, false);
            case MATERIALIZED_VIEW -> createMaterializedView();
          };
      case "alter" -> alter(kind);
      default -> drop(kind);
    };
  }

  /** Making an index stops no feed, so CONCURRENTLY changes nothing. */
  private Definition createIndex() {
    in.accept("concurrently");
    boolean ifNotExists = in.accept("if", "not", "exists");
    String name = ifNotExists || !in.sees("on") ? in.identifier() : null;
    in.expect("on");
    in.accept("only");
    String table = in.relation();
    if (in.accept("using") && !in.acceptAny("btree", "hash")) {
      throw in.unsupportedHere("an index that uses ", null);
    }
    List<String> columns = in.inParentheses(() -> in.shortList(this::indexedColumn));
    if (!in.atEnd()) {
      throw in.unsupportedHere("an index with ", null);
    }
    return new Statement.CreateIndex(name, ifNotExists, table, columns);
  }

  /** An index serves every order of a column alike. */
  private String indexedColumn() {
    if (in.sees("(") || in.peek(1).is("(")) {
      throw Tokens.unsupported("an index on an expression");
    }
    String name = in.identifier();
    in.acceptAny("asc", "desc");
    in.require(!in.accept("nulls") || in.acceptAny("first", "last"));
    return name;
  }

  private Definition dropIndexes() {
    in.accept("concurrently");
    boolean ifExists = in.accept("if", "exists");
    List<String> names = in.shortList(in::relation);
    in.acceptAny("restrict", "cascade");
    return new Statement.DropIndexes(names, ifExists);
  }

  private Definition refresh() {
    in.expect("materialized", "view");
    in.accept("concurrently");
    String name = in.relation();
    if (in.sees("with", "no", "data")) {
      throw Tokens.unsupported(
          "REFRESH ... WITH NO DATA", "A materialized view is always up to date.");
    }
    in.accept("with", "data");
    return new Statement.RefreshView(name);
  }

  private Definition createMaterializedView() {
    boolean ifNotExists = in.accept("if", "not", "exists");
    return new Statement.CreateMaterializedView(createView(false, true), ifNotExists);
  }

  private Statement.CreateView createView(boolean replace, boolean materialized) {
    String name = in.relation();
    List<String> columns = in.columns();
    if (in.accept("with", "(")) {
      // Every view is one.
      if (!in.accept("security_barrier")) {
        throw in.unsupportedHere("the view option ", null);
      }
      in.require(!in.accept('=') || in.acceptAny("true", "on", "false", "off"));
      in.expect(')');
    }
    in.expect("as");
    Sql text = in.rest();
    if (text.length() > MAX_VIEW_BYTES) {
      throw Target.tooLarge("a view's query", MAX_VIEW_BYTES);
    }
    Tokens rest = new Tokens(text.toString());
    String query = query(rest);
    if (materialized && !rest.accept("with", "data")) {
      // As pg_dump writes it, with a REFRESH to follow.
      rest.accept("with", "no", "data");
    }
    rest.refuse("WITH CHECK OPTION", "with");
    rest.expect(Sort.END);
    return new Statement.CreateView(name, columns, query, replace);
  }

  /** Takes a query that something may follow, from the start of its text. */
  private static String query(Tokens text) {
    new QueryParser(text).query();
    return text.lexer().since(0).toString();
  }

  private Definition createTable() {
    boolean ifNotExists = in.accept("if", "not", "exists");
    String name = in.relation();
    List<ColumnDefinition> columns = new ArrayList<>();
    if (in.accept('(')) {
      in.shortList(() -> element()).forEach(columns::addAll);
      in.expect(')');
    }
    acceptKey();
    Map<String, String> options = in.accept("with") ? options() : Map.of();
    if (in.accept("as")) {
      refuseDefault("CREATE TABLE ... AS");
      Tokens rest = new Tokens(Script.query(in.rest()));
      String query = query(rest);
      boolean withData = rest.accept("with", "data") || !rest.accept("with", "no", "data");
      rest.expect(Sort.END);
      return new Statement.CreateTableAs(name, columns, key, options, ifNotExists, query, withData);
    }
    if (!in.atEnd() || columns.isEmpty()) {
      throw in.unsupportedHere("CREATE TABLE ... ", null);
    }
    List<Field> fields = columns.stream().map(RelationGrammar::typed).toList();
    if (timeHasDefault && key.isEmpty() && FlywayHistory.is(fields)) {
      key = List.of(FlywayHistory.KEY);
    } else if (timeHasDefault) {
      throw notConstant();
    }
    return TableShapes.table(name, fields, key, defaults, options, ifNotExists);
  }

  private Map<String, String> options() {
    return DefinitionGrammar.options(in, _ -> true);
  }

  /** A column, or none for a key. */
  private List<ColumnDefinition> element() {
    if (in.accept("constraint")) {
      in.identifier();
    }
    if (in.sees("unique") || in.sees("check") || in.sees("foreign") || in.sees("like")) {
      throw in.unsupportedHere("CREATE TABLE with ", CONSTRAINTS);
    }
    return acceptKey() ? List.of() : List.of(column());
  }

  private boolean acceptKey() {
    boolean seen = in.accept("primary", "key");
    if (seen) {
      setKey(in.inParentheses(in::identifiers));
    }
    return seen;
  }

  private void setKey(List<String> columns) {
    if (!key.isEmpty()) {
      throw new WinnowException(Relations.BAD_DEFINITION, "multiple primary keys are not allowed");
    }
    key = columns;
  }

  private ColumnDefinition column() {
    String name = in.identifier();
    Type type = in.seesName() ? TableShapes.type(TypeParser.type(in)) : null;
    boolean notNull = false;
    while (in.peek().sort() == Sort.WORD) {
      if (in.accept("constraint")) {
        in.identifier();
      } else if (in.accept("not", "null")) {
        notNull = true;
      } else if (in.accept("primary", "key")) {
        setKey(List.of(name));
      } else if (name.equals(FlywayHistory.TIME) && in.accept("default", "now", "(", ")")) {
        timeHasDefault = true;
      } else if (in.accept("collate")) {
        collation();
      } else if (in.accept("default")) {
        Cell.Literal value = defaultValue();
        defaults.compute(name, (_, _) -> value);
      } else if (!in.accept("null")) {
        throw in.unsupportedHere("a column with ", CONSTRAINTS);
      }
    }
    return new ColumnDefinition(name, type, notNull);
  }

  private void collation() {
    in.accept("pg_catalog", ".");
    if (!Set.of("C", "POSIX").contains(in.identifier())) {
      throw Tokens.unsupported("a collation other than \"C\"");
    }
  }

  /** Null for NULL. */
  private Cell.@Nullable Literal defaultValue() {
    Cell value = ValueRows.constant(in);
    if (value == null
        || !(in.atEnd() || in.sees(",") || in.sees(")") || in.peek().sort() == Sort.WORD)) {
      throw notConstant();
    }
    // Its text would otherwise lie in the buffer that the statement came in.
    return value instanceof Cell.Literal literal
        ? new Cell.Literal(Sql.of(literal.text().toString()), literal.type())
        : null;
  }

  private static WinnowException notConstant() {
    return Tokens.unsupported(
        "a DEFAULT that is no constant",
        "A resend must get the same values as its first row. arrival_time(_seq) tells when a row came.");
  }

  private void refuseDefault(String statement) {
    if (timeHasDefault || !defaults.isEmpty()) {
      throw Tokens.unsupported(
          statement + " with a DEFAULT",
          "A default fills only rows that come after it. Follow this with ALTER COLUMN ... SET DEFAULT.");
    }
  }

  private static Field typed(ColumnDefinition column) {
    if (column.type() == null) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR, "column \"" + column.name() + "\" needs a type");
    }
    return new Field(TableShapes.columnName(column.name()), column.type(), column.notNull());
  }

  private Definition alter(RelationKind kind) {
    boolean ifExists = in.accept("if", "exists");
    in.accept("only");
    String name = in.relation();
    if (in.accept("rename", "to")) {
      return new Statement.Rename(kind, name, ifExists, null, in.identifier());
    } else if (kind == RelationKind.MATERIALIZED_VIEW) {
      throw in.unsupportedHere(
          "ALTER MATERIALIZED VIEW ... ", "Use RENAME TO, or drop it and create it again.");
    } else if (kind == RelationKind.VIEW) {
      throw in.unsupportedHere("ALTER VIEW ... ", "Use RENAME TO, or CREATE OR REPLACE VIEW.");
    } else if (in.accept("rename")) {
      in.refuse("renaming a constraint", "constraint");
      in.accept("column");
      String column = in.identifier();
      in.expect("to");
      return new Statement.Rename(
          RelationKind.TABLE, name, ifExists, column, TableShapes.columnName(in.identifier()));
    }
    if (in.sees("set", "(")) {
      in.expect("set");
      return new Statement.AlterOptions(name, ifExists, options(), List.of());
    } else if (in.accept("reset")) {
      return new Statement.AlterOptions(
          name, ifExists, Map.of(), in.inParentheses(in::identifiers));
    }
    if (in.accept("expire")) {
      in.expect("before");
      boolean quoted = in.peek().sort() == Sort.STRING;
      return new Statement.Expire(name, ifExists, cutOff(), quoted);
    } else if (in.accept("close")) {
      String column = in.identifier();
      in.expect("before");
      in.acceptAny("timestamptz", "timestamp", "date");
      return new Statement.ClosePeriod(
          name, ifExists, column, (in.accept('-') ? "-" : "") + cutOff());
    }
    if (in.sees("add", "constraint") && in.peek(3).is("primary")) {
      in.expect("add", "constraint");
      in.identifier();
      in.require(acceptKey());
      return new Statement.AddKey(name, key);
    }
    return new Statement.AlterColumns(name, ifExists, in.shortList(this::columnChange));
  }

  private String cutOff() {
    boolean quoted = in.peek().sort() == Sort.STRING;
    String value = in.value();
    // Drivers that put values into the text write a time so. No cast may change it.
    in.require(
        !quoted
            || !in.accept("::")
            || in.accept("timestamptz")
            || (value.matches("[-0-9]+") && in.accept("date"))
            || (value.matches("[-0-9]+([ T][:.0-9]+)?") && in.accept("timestamp")));
    return value;
  }

  private Statement.ColumnChange columnChange() {
    if (in.accept("add")) {
      return newColumn();
    }
    boolean drops = in.accept("drop");
    if (!drops && !in.accept("alter")) {
      throw in.unsupportedHere("ALTER TABLE ... ", ALTERATIONS);
    } else if (in.sees("constraint")) {
      throw in.unsupportedHere("ALTER TABLE ... " + (drops ? "DROP " : "ALTER "), ALTERATIONS);
    }
    in.accept("column");
    boolean ifExists = drops && in.accept("if", "exists");
    String column = in.identifier();
    if (drops) {
      return new Statement.DropColumn(
          column, ifExists, !in.accept("restrict") && in.accept("cascade"));
    } else if (in.accept("type") || in.accept("set", "data", "type")) {
      return new Statement.SetType(column, newType(column));
    } else if (in.accept("drop", "not", "null")) {
      return new Statement.SetNotNull(column, false);
    } else if (in.accept("set", "not", "null")) {
      return new Statement.SetNotNull(column, true);
    } else if (in.accept("drop", "default")) {
      return new Statement.SetDefault(column, null);
    } else if (in.accept("set", "default")) {
      return new Statement.SetDefault(column, defaultValue());
    }
    String verb = in.accept("set") ? "SET " : in.accept("drop") ? "DROP " : "";
    throw in.unsupportedHere("ALTER COLUMN ... " + verb, ALTERATIONS);
  }

  /** Tools that write migrations spell out the cast that is made anyway. */
  private Type newType(String column) {
    Type type = TableShapes.type(TypeParser.type(in));
    if (in.accept("collate")) {
      collation();
    }
    if (in.accept("using")
        && !(in.seesName()
            && in.identifier().equals(column)
            && (!in.accept("::") || Types.resolve(TypeParser.type(in)).equals(type))
            && (in.atEnd() || in.sees(",")))) {
      throw Tokens.unsupported(
          "ALTER COLUMN ... USING an expression", "No stored row is ever rewritten.");
    }
    return type;
  }

  private Statement.NewColumn newColumn() {
    if (in.sees("constraint") || in.sees("primary") || in.sees("unique")) {
      throw in.unsupportedHere("ALTER TABLE ... ADD ", ALTERATIONS);
    }
    in.accept("column");
    boolean ifNotExists = in.accept("if", "not", "exists");
    Field field = typed(column());
    refuseDefault("ADD COLUMN");
    if (field.notNull() || !key.isEmpty()) {
      throw Tokens.unsupported(
          "adding a NOT NULL or key column", "Earlier rows read as NULL in a new column.");
    }
    return new Statement.NewColumn(field, ifNotExists);
  }

  private Definition drop(RelationKind kind) {
    boolean ifExists = in.accept("if", "exists");
    List<String> names = in.shortList(in::relation);
    return new Statement.DropRelations(
        kind, names, ifExists, !in.accept("restrict") && in.accept("cascade"));
  }
}
