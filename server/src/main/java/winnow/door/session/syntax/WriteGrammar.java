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
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;

/** INSERT and COPY, after their first word. */
final class WriteGrammar {
  private WriteGrammar() {}

  static Statement insert(Tokens in) {
    Lexer lexer = in.lexer();
    in.expect("into");
    String table = in.relation();
    String alias = in.accept("as") ? in.identifier() : table;
    int open = lexer.start();
    boolean queryInParentheses = in.accept('(') && Script.atQuery(in);
    lexer.moveTo(open);
    List<String> columns = queryInParentheses ? List.of() : in.columns();
    if (!Script.atQuery(in) || lexer.is("explain")) {
      throw lexer.is("default") || lexer.is("overriding")
          ? in.unsupportedHere("INSERT ... ", null)
          : in.unexpected();
    }
    int queryStart = lexer.start();
    boolean values = in.accept("values");
    int rowsStart = lexer.start();
    int parameters = 0;
    Sql source = lexer.since(rowsStart);
    List<String> conflictTarget = List.of();
    for (int depth = 0; ; lexer.advance()) {
      boolean outerWord = depth == 0 && lexer.sort() == Sort.WORD;
      if (outerWord || in.atEnd()) {
        source = lexer.since(rowsStart);
        if (in.accept("on", "conflict")) {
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
    Statement.Returning returning =
        in.accept("returning") ? new Statement.Returning(selectList(in), alias) : null;
    source = values ? source : new Sql(source.bytes(), queryStart, source.to());
    return new Statement.Insert(
        table, columns, source, values, parameters, conflictTarget, returning);
  }

  private static String selectList(Tokens in) {
    in.require(!in.atEnd() && !in.sees("distinct"));
    String list = Script.query(in.rest());
    Tokens alone =
        new Tokens(
            "SELECT " + list,
            token -> {
              if (token.sort() == Sort.PARAMETER) {
                throw Tokens.unsupported("a parameter in RETURNING");
              }
            });
    if (!(new QueryParser(alone).statement().body() instanceof QuerySyntax.Select select)
        || !select.from().isEmpty()) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "RETURNING takes only a list of values");
    }
    return list;
  }

  private static List<String> onConflict(Tokens in) {
    List<String> target = in.columns();
    if (in.accept("on", "constraint")) {
      in.identifier();
    }
    in.expect("do");
    if (in.sees("update")) {
      throw Tokens.unsupported("ON CONFLICT DO UPDATE", Script.CORRECTIONS);
    }
    in.expect("nothing");
    return target;
  }

  static Statement copy(Tokens in) {
    if (in.accept('(')) {
      in.require(Script.atQuery(in));
      String query = Script.query(in.rest());
      in.expect(')');
      in.expect("to");
      return new Statement.CopyOut(query, options(in));
    }
    int start = in.lexer().start();
    do {
      in.identifier();
    } while (in.accept('.'));
    Sql relation = in.lexer().since(start);
    List<String> columns = in.columns();
    if (in.accept("from")) {
      CopyOptions options = options(in);
      // The driver gives no application name, but it alone puts spaces around the dot.
      boolean fromAdbc =
          options.format() == CopyOptions.Format.BINARY && relation.toString().contains("\" . \"");
      return new Statement.CopyIn(new Tokens(relation).relation(), columns, options, fromAdbc);
    }
    in.expect("to");
    String list = columns.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    return new Statement.CopyOut(
        "SELECT " + (columns.isEmpty() ? "*" : list) + " FROM " + relation, options(in));
  }

  private static CopyOptions options(Tokens in) {
    if (!in.acceptAny("stdin", "stdout")) {
      in.require(!in.atEnd());
      throw Tokens.unsupported(
          "COPY with a file or program on the server",
          "Use STDIN or STDOUT, psql's \\copy, or winnow load.");
    }
    Map<String, List<String>> options = new HashMap<>();
    in.accept("with");
    if (in.accept('(')) {
      do {
        put(options, in.identifier(), optionValues(in));
      } while (in.accept(','));
      in.expect(')');
    }
    while (!in.atEnd()) {
      oldOption(in, options);
    }
    return CopyOptions.of(options);
  }

  private static List<String> optionValues(Tokens in) {
    if (in.lexer().is(',') || in.lexer().is(')')) {
      return List.of();
    }
    if (in.accept('*')) {
      return List.of(CopyOptions.ALL);
    }
    return in.lexer().is('(') ? in.columns() : List.of(in.value());
  }

  /** The syntax without parentheses, as in {@code WITH CSV HEADER}. */
  private static void oldOption(Tokens in, Map<String, List<String>> options) {
    Lexer at = in.lexer();
    if (at.is("csv") || at.is("binary")) {
      put(options, "format", List.of(in.value()));
    } else if (at.is("header") || at.is("freeze")) {
      put(options, in.value(), List.of());
    } else if (in.accept("force")) {
      String name = in.accept("not", "null") ? "force_not_null" : "force_" + in.identifier();
      put(options, name, in.accept('*') ? List.of(CopyOptions.ALL) : in.identifiers());
    } else if (at.is("where")) {
      throw Tokens.unsupported("COPY ... WHERE", null);
    } else {
      String name = in.identifier();
      in.accept("as");
      put(options, name, List.of(in.string()));
    }
  }

  private static void put(Map<String, List<String>> options, String name, List<String> values) {
    if (options.put(name, values) != null) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
  }
}
