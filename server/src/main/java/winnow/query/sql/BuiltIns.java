package winnow.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Token;
import winnow.query.sql.syntax.Tokens;
import winnow.query.sql.syntax.TypeParser;

/** The views, empty tables and functions that {@code pg_catalog.sql} defines, read on first use. */
final class BuiltIns {
  private static final Map<String, QuerySyntax> VIEWS = new HashMap<>();
  private static final Map<String, List<Field>> EMPTY_TABLES = new HashMap<>();
  private static final Map<String, Term> FUNCTIONS = new HashMap<>();

  static {
    try {
      Tokens in =
          new Tokens(
              Resources.toString(Resources.getResource(BuiltIns.class, "pg_catalog.sql"), UTF_8));
      while (in.peek().sort() != Token.Sort.END) {
        define(in);
        in.expect(";");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private BuiltIns() {}

  static @Nullable QuerySyntax view(String schema, String name) {
    return VIEWS.get(schema + "." + name);
  }

  static @Nullable List<Field> emptyTable(String schema, String name) {
    return EMPTY_TABLES.get(schema + "." + name);
  }

  /** A function's body, in which $1, $2 and so on are its arguments. */
  static @Nullable Term function(String name, int arguments) {
    return FUNCTIONS.get(name + "/" + arguments);
  }

  private static void define(Tokens in) {
    if (in.accept("create", "view")) {
      String name = qualifiedName(in);
      in.expect("as");
      VIEWS.put(name, new QueryParser(in).query());
    } else if (in.accept("create", "table")) {
      EMPTY_TABLES.put(qualifiedName(in), in.inParentheses(() -> in.list(() -> field(in))));
    } else {
      in.expect("create", "function");
      String name = in.label();
      int arguments = in.accept("(", ")") ? 0 : in.inParentheses(() -> in.list(in::label)).size();
      in.expect("return");
      FUNCTIONS.put(name + "/" + arguments, new QueryParser(in).term());
    }
  }

  private static String qualifiedName(Tokens in) {
    return in.label() + in.take().text() + in.label();
  }

  private static Field field(Tokens in) {
    return new Field(in.label(), Introspection.type(TypeParser.type(in)), false);
  }
}
