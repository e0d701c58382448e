package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Token.Sort;

/** The statements that define tables and roles, after their first word. */
final class DefinitionGrammar {
  private static final int MAX_KEY_COLUMNS = 32;
  private static final Set<String> HIDDEN = Set.of("_seq", "_excluded", "_winner_seq", "_differs");
  private static final SqlState BAD_DEFINITION = new SqlState("42P16");
  private static final String TYPES =
      "The types are boolean, smallint, integer, bigint, numeric(p,s) up to 38 digits, real, double"
          + " precision, text, varchar(n), char(n), uuid, date, timestamp, timestamptz and bytea.";
  private static final String CONSTRAINTS = "The constraints are NOT NULL and one PRIMARY KEY.";

  private final ScriptTokens in;
  private List<String> key = List.of();

  private DefinitionGrammar(ScriptTokens in) {
    this.in = in;
  }

  static Statement parse(String verb, ScriptTokens in) {
    DefinitionGrammar grammar = new DefinitionGrammar(in);
    if (verb.equals("grant") || verb.equals("revoke")) {
      return grammar.grant(verb.equals("grant"));
    }
    if (verb.equals("alter") && in.take("cluster")) {
      return grammar.alterCluster();
    }
    if (verb.equals("create") && in.take("subscription")) {
      return grammar.createSubscription();
    }
    if (verb.equals("drop") && in.take("subscription")) {
      boolean ifExists = in.takeAll("if", "exists");
      return new Statement.DropSubscription(in.name(), ifExists);
    }
    boolean role = in.takeAny("role", "user");
    if (!role && !in.take("table")) {
      String hint = in.lexer.is("index") ? "The primary key is indexed already." : null;
      throw in.unsupportedHere(verb.toUpperCase(Locale.ROOT) + " ", hint);
    }
    return switch (verb) {
      case "create" -> role ? grammar.createRole() : grammar.createTable();
      case "alter" -> role ? grammar.alterRole() : grammar.alterTable();
      default -> grammar.drop(role);
    };
  }

  private Statement createSubscription() {
    String name = in.name();
    in.expect("connection");
    String brokers = in.string();
    in.expect("topic");
    String topic = in.string();
    in.expect("into");
    String table = in.table();
    List<String> columns = in.columns();
    Map<String, String> options = new HashMap<>();
    if (in.take("with")) {
      in.expect('(');
      do {
        String option = in.name();
        in.take('=');
        in.require(options.put(option, in.value()) == null);
      } while (in.take(','));
      in.expect(')');
    }
    return new Statement.CreateSubscription(name, brokers, topic, table, columns, options);
  }

  private Statement alterCluster() {
    if (in.takeAll("set", "tolerate")) {
      return new Statement.Tolerate(in.integer());
    }
    boolean retire = in.takeAll("retire", "node");
    in.require(retire || in.takeAll("drain", "node"));
    return new Statement.RemoveNode(in.integer(), retire);
  }

  private Statement createTable() {
    boolean ifNotExists = in.takeAll("if", "not", "exists");
    String name = in.table();
    if (!in.take('(')) {
      throw in.unsupportedHere("CREATE TABLE ... ", "Create the table, then INSERT ... SELECT.");
    }
    List<Field> fields = new ArrayList<>();
    do {
      Lexer at = in.lexer;
      if (in.take("constraint")) {
        in.name();
      }
      if (in.takeAll("primary", "key")) {
        in.require(at.is('('));
        setKey(in.columns());
      } else if (at.is("unique") || at.is("check") || at.is("foreign") || at.is("like")) {
        throw in.unsupportedHere("CREATE TABLE with ", CONSTRAINTS);
      } else {
        fields.add(column());
      }
    } while (in.take(','));
    in.expect(')');
    if (!in.atEnd()) {
      throw in.unsupportedHere("CREATE TABLE ... ", null);
    }
    List<Integer> positions = keyPositions(name, fields);
    for (int position : positions) {
      Field field = fields.get(position);
      fields.set(position, new Field(field.name(), field.type(), true));
    }
    return new Statement.CreateTable(name, fields, positions, ifNotExists);
  }

  private List<Integer> keyPositions(String table, List<Field> fields) {
    List<String> names = fields.stream().map(Field::name).toList();
    requireDistinct(names);
    requireDistinct(key);
    if (key.isEmpty() || key.size() > MAX_KEY_COLUMNS) {
      throw new WinnowException(
          BAD_DEFINITION,
          "table \"" + table + "\" needs a PRIMARY KEY of 1 to " + MAX_KEY_COLUMNS + " columns",
          "Rows with equal keys are duplicates, and only the first is read.");
    }
    for (String name : key) {
      if (!names.contains(name)) {
        throw new WinnowException(
            SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" named in key does not exist");
      }
      if (fields.get(names.indexOf(name)).type().kind().isFloat()) {
        throw new WinnowException(
            BAD_DEFINITION,
            "key column \"" + name + "\" cannot be floating point",
            "Use numeric(p,s) or an integer type.");
      }
    }
    return key.stream().map(names::indexOf).toList();
  }

  private static void requireDistinct(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new WinnowException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }

  private void setKey(List<String> columns) {
    if (!key.isEmpty()) {
      throw new WinnowException(BAD_DEFINITION, "multiple primary keys are not allowed");
    }
    key = columns;
  }

  private Field column() {
    String name = in.name();
    if (HIDDEN.contains(name)) {
      throw new WinnowException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + name + "\" conflicts with a system column name");
    }
    Type type = columnType();
    boolean notNull = false;
    while (in.lexer.sort() == Sort.WORD) {
      if (in.take("constraint")) {
        in.name();
      } else if (in.takeAll("not", "null")) {
        notNull = true;
      } else if (in.takeAll("primary", "key")) {
        setKey(List.of(name));
      } else if (in.take("collate")) {
        if (!Set.of("C", "POSIX").contains(in.name())) {
          throw ScriptTokens.unsupported("a collation other than \"C\"", null);
        }
      } else if (!in.take("null") && !in.takeAll("default", "null")) {
        throw in.unsupportedHere("a column with ", CONSTRAINTS);
      }
    }
    return new Field(name, type, notNull);
  }

  private Type columnType() {
    in.require(in.atName());
    int start = in.lexer.start();
    Type type = TypeGrammar.type(in);
    if (in.lexer.is('[')) {
      throw ScriptTokens.unsupported("an array type", TYPES);
    }
    if (Type.NUMERIC.equals(type)) {
      throw ScriptTokens.unsupported(
          "numeric without a precision", "Give the digits and decimals, as in numeric(18,2).");
    }
    if (type == null || (type.kind() == Kind.NUMERIC && type.form() == Type.Form.OBJECT)) {
      throw ScriptTokens.unsupported("type \"" + in.lexer.since(start) + "\"", TYPES);
    }
    return type;
  }

  private Statement alterTable() {
    boolean ifExists = in.takeAll("if", "exists");
    in.take("only");
    String table = in.table();
    List<Statement.NewColumn> columns = new ArrayList<>();
    do {
      if (!in.take("add")) {
        throw in.unsupportedHere("ALTER TABLE ... ", "Columns can only be added.");
      }
      if (in.lexer.is("constraint") || in.lexer.is("primary") || in.lexer.is("unique")) {
        throw in.unsupportedHere("ALTER TABLE ... ADD ", "Columns can only be added.");
      }
      in.take("column");
      boolean ifNotExists = in.takeAll("if", "not", "exists");
      Field field = column();
      if (field.notNull() || !key.isEmpty()) {
        throw ScriptTokens.unsupported(
            "adding a NOT NULL or key column", "Earlier rows read as NULL in a new column.");
      }
      columns.add(new Statement.NewColumn(field, ifNotExists));
    } while (in.take(','));
    return new Statement.AddColumns(table, ifExists, columns);
  }

  private Statement drop(boolean role) {
    boolean ifExists = in.takeAll("if", "exists");
    if (role) {
      return new Statement.DropRoles(in.names(), ifExists);
    }
    List<String> names = new ArrayList<>();
    do {
      names.add(in.table());
    } while (in.take(','));
    in.takeAny("cascade", "restrict");
    return new Statement.DropTables(names, ifExists);
  }

  private Statement createRole() {
    String name = in.name();
    String password = null;
    List<String> rights = new ArrayList<>();
    in.take("with");
    while (!in.atEnd()) {
      if (in.takeAll("in", "role")) {
        rights.addAll(in.names());
      } else if (in.take("superuser")) {
        rights.add("admin");
      } else if (!in.takeAny("login", "inherit", "nosuperuser", "nocreatedb", "nocreaterole")) {
        password = password();
      }
    }
    return new Statement.CreateRole(name, password, rights);
  }

  private Statement alterRole() {
    String name = in.name();
    in.take("with");
    return new Statement.SetPassword(name, password());
  }

  private @Nullable String password() {
    in.take("encrypted");
    if (!in.take("password")) {
      throw in.unsupportedHere("the role option ", "A role has a PASSWORD, and rights from GRANT.");
    }
    return in.take("null") ? null : in.string();
  }

  private Statement grant(boolean granted) {
    List<String> rights = in.names();
    if (!in.take(granted ? "to" : "from")) {
      throw ScriptTokens.unsupported(
          "a privilege on an object", "GRANT feed, reader or admin TO a role.");
    }
    return new Statement.Grant(rights, in.names(), granted);
  }
}
