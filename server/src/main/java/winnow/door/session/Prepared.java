package winnow.door.session;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.door.session.syntax.Statement;

/**
 * A statement that one session can run again and again.
 *
 * @param arrayOids by their indexes, the array types to announce for parameters that are read from
 *     text, since some drivers encode a value by the announced type
 * @param fields of its rows; null if it returns none, or if they depend on a cursor
 */
public record Prepared(
    Statement statement,
    List<Type> parameters,
    Map<Integer, Integer> arrayOids,
    @Nullable List<Field> fields,
    Function<List<Argument>, Result> start) {
  public Prepared(
      Statement statement,
      List<Type> parameters,
      @Nullable List<Field> fields,
      Function<List<Argument>, Result> start) {
    this(statement, parameters, Map.of(), fields, start);
  }
}
