package winnow.door.session.syntax;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.door.copy.CopyOptions;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;

/** INSERT and COPY, after their first word. */
final class WriteGrammar {
  private WriteGrammar() {}

  static Statement insert(ScriptTokens in) {
    Lexer lexer = in.lexer;
    in.expect("into");
    String table = in.table();
    if (in.take("as")) {
      in.name();
    }
    int open = lexer.start();
    boolean queryInParentheses = in.take('(') && Script.atQuery(in);
    lexer.moveTo(open);
    List<String> columns = queryInParentheses ? List.of() : in.columns();
    if (!Script.atQuery(in) || lexer.is("explain")) {
      throw lexer.is("default") || lexer.is("overriding")
          ? in.unsupportedHere("INSERT ... ", null)
          : lexer.syntaxError();
    }
    int queryStart = lexer.start();
    boolean values = in.take("values");
    int rowsStart = lexer.start();
    int parameters = 0;
    Sql source = lexer.since(rowsStart);
    List<String> conflictTarget = List.of();
    for (int depth = 0; ; lexer.advance()) {
      boolean outerWord = depth == 0 && lexer.sort() == Sort.WORD;
      if (outerWord || in.atEnd()) {
        source = lexer.since(rowsStart);
        if (in.takeAll("on", "conflict")) {
          conflictTarget = onConflict(in);
          break;
        }
        if (in.atEnd() || lexer.is("returning")) {
          break;
        }
        // ORDER BY, LIMIT or UNION after the rows makes them a query.
        values = false;
      } else if (lexer.sort() == Sort.PARAMETER) {
        parameters = Math.max(parameters, lexer.parameter());
      } else if (depth > 0 && lexer.is(',')) {
        lexer.skipPlainValues();
      } else {
        depth += lexer.is('(') ? 1 : lexer.is(')') ? -1 : 0;
      }
    }
    if (lexer.is("returning")) {
      throw ScriptTokens.unsupported(
          "INSERT ... RETURNING", "Whether a row wins is decided after it is acknowledged.");
    }
    source = values ? source : new Sql(source.bytes(), queryStart, source.to());
    return new Statement.Insert(table, columns, source, values, parameters, conflictTarget);
  }

  private static List<String> onConflict(ScriptTokens in) {
    List<String> target = in.columns();
    if (in.takeAll("on", "constraint")) {
      in.name();
    }
    in.expect("do");
    if (in.lexer.is("update")) {
      throw ScriptTokens.unsupported("ON CONFLICT DO UPDATE", Script.CORRECTIONS);
    }
    in.expect("nothing");
    return target;
  }

  static Statement copy(ScriptTokens in) {
    if (in.take('(')) {
      in.require(Script.atQuery(in));
      String query = Script.query(in.rest());
      in.expect(')');
      in.expect("to");
      return new Statement.CopyOut(query, options(in));
    }
    int start = in.lexer.start();
    do {
      in.name();
    } while (in.take('.'));
    Sql relation = in.lexer.since(start);
    List<String> columns = in.columns();
    if (in.take("from")) {
      return new Statement.CopyIn(new ScriptTokens(relation).table(), columns, options(in));
    }
    in.expect("to");
    String list = columns.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    return new Statement.CopyOut(
        "SELECT " + (columns.isEmpty() ? "*" : list) + " FROM " + relation, options(in));
  }

  private static CopyOptions options(ScriptTokens in) {
    if (!in.takeAny("stdin", "stdout")) {
      in.require(!in.atEnd());
      throw ScriptTokens.unsupported(
          "COPY with a file or program on the server",
          "Use STDIN or STDOUT, psql's \\copy, or winnow load.");
    }
    Map<String, List<String>> options = new HashMap<>();
    in.take("with");
    if (in.take('(')) {
      do {
        put(options, in.name(), optionValues(in));
      } while (in.take(','));
      in.expect(')');
    }
    while (!in.atEnd()) {
      oldOption(in, options);
    }
    return CopyOptions.of(options);
  }

  private static List<String> optionValues(ScriptTokens in) {
    if (in.lexer.is(',') || in.lexer.is(')')) {
      return List.of();
    }
    if (in.take('*')) {
      return List.of(CopyOptions.ALL);
    }
    return in.lexer.is('(') ? in.columns() : List.of(in.value());
  }

  /** The syntax without parentheses, as in {@code WITH CSV HEADER}. */
  private static void oldOption(ScriptTokens in, Map<String, List<String>> options) {
    Lexer at = in.lexer;
    if (at.is("csv") || at.is("binary")) {
      put(options, "format", List.of(in.value()));
    } else if (at.is("header") || at.is("freeze")) {
      put(options, in.value(), List.of());
    } else if (in.take("force")) {
      String name = in.takeAll("not", "null") ? "force_not_null" : "force_" + in.name();
      put(options, name, in.take('*') ? List.of(CopyOptions.ALL) : in.names());
    } else if (at.is("where")) {
      throw ScriptTokens.unsupported("COPY ... WHERE", null);
    } else {
      String name = in.name();
      in.take("as");
      put(options, name, List.of(in.string()));
    }
  }

  private static void put(Map<String, List<String>> options, String name, List<String> values) {
    if (options.put(name, values) != null) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
  }
}
