package winnow.query.sql;

/** Whether a statement asks for a query's rows, its plan, or its plan and what running it took. */
public enum Explain {
  NONE,
  PLAN,
  ANALYZE
}
