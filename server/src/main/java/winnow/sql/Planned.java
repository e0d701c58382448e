package winnow.sql;

import java.util.List;
import winnow.plan.Plan;
import winnow.row.Field;
import winnow.row.Type;

/**
 * A checked query.
 *
 * @param fields the columns that the client gets: under EXPLAIN, one of text
 * @param parameters the types of $1, $2 and so on
 */
public record Planned(Plan plan, List<Field> fields, List<Type> parameters, Explain explain) {}
