package winnow.door.session.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.sql.syntax.Sql;

/** One value in the rows of an INSERT. All but expressions are evaluated without the engine. */
public sealed interface Cell {
  record Null() implements Cell {}

  record Default() implements Cell {}

  /**
   * A constant.
   *
   * @param type null for a bare string, which takes its column's type
   */
  record Literal(Sql text, @Nullable Type type) implements Cell {}

  /** A parameter, counted from 0, and the type that it is cast to. */
  record Parameter(int index, @Nullable Type cast) implements Cell {}

  /** Anything else, as a query whose $1, $2 and so on stand for the listed parameters. */
  record Expression(String query, List<Integer> parameters) implements Cell {}
}
