package winnow.door.session;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query that asyncpg sends before it first uses an array type, and that is beyond Winnow's SQL.
 *
 * @param restated gives the driver the same answer
 * @param arrayOids see {@link Prepared}
 */
public record AsyncpgQuery(Pattern start, String restated, Map<Integer, Integer> arrayOids) {
  /** To send any other array of numbers, the driver would begin this look-up again. */
  private static final int OID_ARRAY = 1028;

  /** No value here is of a domain, a range or a composite type, so only elements are followed. */
  private static final AsyncpgQuery TYPES =
      new AsyncpgQuery(
          spaced(
              " WITH RECURSIVE typeinfo_tree\\( oid, ns, name, kind, basetype, elemtype, elemdelim,"
                  + " range_subtype, attrtypoids, attrnames, depth\\)"),
          """
          WITH asked AS (SELECT oid, typelem FROM pg_catalog.pg_type WHERE oid = ANY ($1::oid[])),
            tree AS (SELECT oid, 0 AS depth FROM asked UNION SELECT typelem, 1 FROM asked)
          SELECT t.oid, n.nspname AS ns, t.typname AS name, t.typtype AS kind, NULL::oid AS basetype,
            t.typelem AS elemtype, e.typdelim AS elemdelim, NULL::oid AS range_subtype,
            NULL AS attrtypoids, NULL AS attrnames, tree.depth, NULL AS basetype_name,
            e.oid::regtype::text AS elemtype_name, NULL AS range_subtype_name
          FROM tree JOIN pg_catalog.pg_type t ON t.oid = tree.oid
            JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace
            LEFT JOIN pg_catalog.pg_type e ON e.oid = t.typelem
          ORDER BY tree.depth DESC
          """,
          Map.of(0, OID_ARRAY));

  /** The setting has no effect here and the driver would put it back, so it is only read. */
  private static final AsyncpgQuery JIT_OFF =
      new AsyncpgQuery(
          spaced(
              " SELECT current_setting\\('jit'\\) AS cur, set_config\\('jit', 'off', false\\) AS new \\z"),
          "SELECT current_setting('jit') AS cur, current_setting('jit') AS \"new\"",
          Map.of());

  private static final List<AsyncpgQuery> ALL = List.of(TYPES, JIT_OFF);

  public static @Nullable AsyncpgQuery of(String sql) {
    for (AsyncpgQuery known : ALL) {
      if (known.start.matcher(sql).lookingAt()) {
        return known;
      }
    }
    return null;
  }

  private static Pattern spaced(String pattern) {
    return Pattern.compile(pattern.replace(" ", "\\s*+"));
  }
}
