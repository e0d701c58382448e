package winnow.query.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written, before any name or type is known. */
public sealed interface Term {
  /** NULL. */
  record Null() implements Term {}

  /** TRUE or FALSE. */
  record Truth(boolean value) implements Term {}

  /** Digits, perhaps with a sign, a point and an exponent. */
  record Numeral(String text) implements Term {}

  /** A quoted string, which takes its type from where it stands. */
  record Text(String text) implements Term {}

  /** $1 has the number 1. */
  record Parameter(int number) implements Term {}

  /** A column, after its table and schema if they are given. */
  record Name(List<String> parts) implements Term {
    public String column() {
      return parts.getLast();
    }
  }

  /** {@code *} or {@code table.*}. */
  record Star(List<String> table) implements Term {}

  /** {@code operand::type} in any spelling. */
  record Cast(Term operand, TypeName type) implements Term {}

  /** {@code operand COLLATE name}. */
  record Collate(Term operand, String collation) implements Term {}

  /**
   * A sign, or one of: and, or (each of any number of operands), not, is null, is true, is false,
   * is unknown, is distinct from.
   */
  record Operator(String name, List<Term> operands) implements Term {
    public static Operator of(String name, Term... operands) {
      return new Operator(name, List.of(operands));
    }
  }

  /**
   * A call of a function, an aggregate or a window function.
   *
   * @param arguments a lone {@link Star} for {@code count(*)}
   * @param order the aggregate's ORDER BY, inside the parentheses or WITHIN GROUP
   */
  record Call(
      String name,
      List<Term> arguments,
      boolean distinct,
      List<Ordering> order,
      boolean withinGroup,
      @Nullable Term filter,
      @Nullable Window over)
      implements Term {
    public static Call of(String name, List<Term> arguments) {
      return new Call(name, arguments, false, List.of(), false, null, null);
    }

    public static Call of(String name, Term... arguments) {
      return of(name, List.of(arguments));
    }
  }

  /** CASE; the results match the conditions one for one. */
  record Case(
      @Nullable Term subject, List<Term> conditions, List<Term> results, @Nullable Term otherwise)
      implements Term {}

  /** {@code operand IN (values)}. */
  record In(Term operand, List<Term> values) implements Term {}

  /** {@code left operator ANY (right)} or ALL, over a {@link Subquery} or an array. */
  record Quantified(Term left, String operator, boolean all, Term right) implements Term {}

  /** A query in parentheses. */
  record Subquery(QuerySyntax query) implements Term {}

  /** {@code EXISTS (query)}. */
  record Exists(QuerySyntax query) implements Term {}

  /** {@code (a, b)} or {@code ROW(a, b)}. */
  record Row(List<Term> fields) implements Term {}

  /** {@code ARRAY[a, b]}. */
  record Array(List<Term> elements) implements Term {}

  /** {@code ARRAY(query)}. */
  record ArrayOf(QuerySyntax query) implements Term {}

  /** {@code array[index]}. */
  record Subscript(Term array, Term index) implements Term {}

  /** {@code (row).field}. */
  record FieldOf(Term row, String field) implements Term {}

  /** A type under PostgreSQL's internal name, such as int4 or timestamptz. */
  record TypeName(String name, List<Integer> modifiers, boolean array) {
    public static TypeName of(String name) {
      return new TypeName(name, List.of(), false);
    }
  }

  /** One key of an ORDER BY. */
  record Ordering(Term key, boolean descending, boolean nullsFirst) {}

  /** What follows OVER; {@code base} names an entry of the WINDOW clause. */
  record Window(
      @Nullable String base, List<Term> partition, List<Ordering> order, @Nullable Frame frame) {}

  /** A window's frame. Its unit and its exclusion are named as the plan's constants are. */
  record Frame(String unit, Edge start, Edge end, String exclusion) {}

  /** One end of a frame: before (-1), at (0) or after (1) the row, unbounded without an offset. */
  record Edge(int direction, @Nullable Term offset) {}
}
