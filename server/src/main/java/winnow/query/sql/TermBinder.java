package winnow.query.sql;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Numerics;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/**
 * Gives an expression its columns and types. The rules of each operator are {@link Typing}'s.
 *
 * @param clause where the expression stands, in the words of PostgreSQL's messages
 */
record TermBinder(Block block, Scope scope, String clause) {

  private static final Set<String> COLLATIONS = Set.of("C", "POSIX", "default", "ucs_basic");

  List<Expr> bindAll(List<Term> terms) {
    return terms.stream().map(this::bind).toList();
  }

  Expr condition(Term term) {
    return learn(Typing.truth(bind(term), clause));
  }

  Expr learn(Expr expr) {
    return block.statement().parameters().learnFrom(expr);
  }

  Expr bind(Term term) {
    block.statement().variables().countNodes(1);
    return switch (term) {
      case Term.Null _ -> new Expr.Untyped(null);
      case Term.Truth(boolean value) -> value ? Expr.Literal.TRUE : Expr.Literal.FALSE;
      case Term.Numeral(String text) -> number(text);
      case Term.Text(String text) -> new Expr.Untyped(text);
      case Term.Parameter(int number) ->
          scope.arguments() == null
              ? block.statement().parameters().use(number - 1)
              : block.statement().variables().copy(scope.arguments().get(number - 1));
      case Term.Name name -> column(name);
      case Term.Cast cast -> learn(new Introspection(this).cast(cast));
      case Term.Collate collate -> collated(collate);
      case Term.Operator operator ->
          learn(new ComparisonBinder(this).operator(new Introspection(this).restate(operator)));
      case Term.In in -> learn(new ComparisonBinder(this).in(in));
      case Term.Quantified quantified -> learn(new ComparisonBinder(this).quantified(quantified));
      case Term.Call call when call.name().equals("coalesce") ->
          learn(withoutRowFunction("COALESCE", () -> new CallBinder(this).bind(call)));
      case Term.Call call -> learn(new CallBinder(this).bind(call));
      case Term.Case choice -> learn(withoutRowFunction("CASE", () -> choice(choice)));
      case Term.Subquery subquery -> block.once(term, scope, () -> scalar(subquery));
      case Term.Exists(QuerySyntax query) ->
          block.once(
              term, scope, () -> block.want(new Block.Exists(subquery(query).rel()), Type.BOOL));
      case Term.Star _,
          Term.Row _,
          Term.FieldOf _,
          Term.Array _,
          Term.ArrayOf _,
          Term.Subscript _ ->
          new Introspection(this).array(term);
    };
  }

  private Expr column(Term.Name name) {
    List<String> parts = name.parts();
    List<Names.Column> own =
        parts.size() == 1 ? null : columnsOf(name, parts.subList(0, parts.size() - 1));
    Names.Column found = own == null ? scope.column(name.column()) : Names.find(own, name.column());
    if (found == null) {
      found = Names.findLater(own == null ? scope.allColumns() : own, name.column());
    }
    if (found != null) {
      return found.value();
    }
    if (parts.size() == 1 && scope.names().table(name.column()) != null) {
      throw Tokens.unsupported("a whole row as a value");
    }
    String written = parts.size() == 1 ? '"' + name.column() + '"' : String.join(".", parts);
    throw new WinnowException(SqlState.UNDEFINED_COLUMN, "column " + written + " does not exist");
  }

  /** Those of the table that is written before a column or a star. */
  List<Names.Column> columnsOf(Term written, List<String> table) {
    Names.Range range = scope.table(table);
    block.statement().noteQualified(written, range);
    return range.columns();
  }

  /** Its rows would be made also where its branch is not taken. */
  private Expr withoutRowFunction(String construct, Supplier<Expr> binding) {
    boolean had = block.rowFunction() != null;
    Expr bound = binding.get();
    if (!had && block.rowFunction() != null && !block.statement().readsCatalog()) {
      throw Tokens.unsupported("a set-returning function in " + construct);
    }
    return bound;
  }

  Bound subquery(QuerySyntax query) {
    return new QueryBinder(block.statement()).bind(query, Scope.below(this));
  }

  private Expr scalar(Term.Subquery written) {
    Bound query = subquery(written.query());
    if (query.outputs().size() != 1) {
      throw SqlErrors.syntax("subquery must return only one column");
    }
    block.nameColumn(written, query.names().getFirst());
    Expr value = Typing.typed(query.outputs().getFirst());
    return block.want(new Block.Scalar(query.rel(), value), value.type());
  }

  /** The narrowest of integer, bigint and numeric that holds it. */
  private static Expr number(String text) {
    BigDecimal value;
    try {
      value = text.length() > Numerics.MAX_WHOLE_DIGITS ? null : new BigDecimal(text);
    } catch (NumberFormatException hugeExponent) {
      value = null;
    }
    if (value == null
        || (long) value.precision() - value.scale() > Numerics.MAX_WHOLE_DIGITS
        || value.scale() > Numerics.MAX_SCALE) {
      throw Numerics.formatOverflow();
    }
    int bits = value.unscaledValue().bitLength();
    if (bits >= Long.SIZE || text.chars().anyMatch(c -> c == '.' || c == 'e' || c == 'E')) {
      return Expr.Literal.of(value);
    }
    return Expr.Literal.of(value.longValueExact(), bits < Integer.SIZE ? Type.INT4 : Type.INT8);
  }

  private Expr collated(Term.Collate collate) {
    if (!COLLATIONS.contains(collate.collation())) {
      throw Tokens.unsupported("collation \"" + collate.collation() + "\"");
    }
    Expr value = bind(collate.operand());
    if (!value.type().kind().isText()) {
      throw new WinnowException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + value.type().kind().sqlName());
    }
    return value;
  }

  private Expr choice(Term.Case choice) {
    List<Expr> conditions;
    if (choice.subject() == null) {
      conditions = bindAll(choice.conditions());
    } else {
      Expr subject = Typing.typed(bind(choice.subject()));
      if (Typing.isVolatile(subject)) {
        throw Tokens.unsupported("a random value between CASE and WHEN");
      }
      conditions =
          Expr.map(
              bindAll(choice.conditions()),
              value ->
                  block.implied(
                      Exprs.call("=", block.statement().variables().copy(subject), value)));
    }
    List<Expr> results = bindAll(choice.results());
    Expr otherwise = bind(choice.otherwise() == null ? new Term.Null() : choice.otherwise());
    return Typing.caseOf(conditions, results, otherwise);
  }
}
