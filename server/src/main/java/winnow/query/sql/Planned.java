package winnow.query.sql;

import java.util.List;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.query.plan.Plan;

/**
 * A checked query.
 *
 * @param fields the columns that the client gets: under EXPLAIN, one of text
 * @param parameters the types of $1, $2 and so on
 */
public record Planned(Plan plan, List<Field> fields, List<Type> parameters, Explain explain) {}
