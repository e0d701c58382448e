package winnow.query.sql;

import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.query.plan.Plan;

/**
 * A checked query.
 *
 * @param fields the columns that the client gets: under EXPLAIN, one of text
 * @param parameters the types of $1, $2 and so on
 * @param arrayParameters by their indexes, the array types as which undeclared texts are read
 * @param exactParameters the indexes of those that reach a key
 * @param bareParameters the indexes of those that are outputs before anything gives them a type, by
 *     their places
 * @param relations the tables and views that its user must have the right to read
 * @param reached those, and all that its views read
 * @param viewBounds who wrote its bounds on {@code _seq}
 * @param viewsMayFail whether an error could come from a view's own expression
 */
public record Planned(
    Plan plan,
    List<Field> fields,
    List<Type> parameters,
    Map<Integer, Type> arrayParameters,
    Set<Integer> exactParameters,
    Map<Integer, Integer> bareParameters,
    Explain explain,
    Set<String> relations,
    Set<String> reached,
    ViewBounds viewBounds,
    boolean viewsMayFail) {}
