package winnow.query.sql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;

/** A query's outputs, which ORDER BY, GROUP BY and DISTINCT ON may give by name or by number. */
record SelectList(List<String> names, List<Expr> values) {
  private static final String NO_NAME = "?column?";

  static SelectList bind(List<QuerySyntax.Item> items, TermBinder terms) {
    List<String> names = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (QuerySyntax.Item item : items) {
      if (item.term() instanceof Term.Star star) {
        for (Names.Column column : starred(star, terms)) {
          names.add(column.name());
          values.add(column.value());
        }
      } else {
        values.add(terms.bind(item.term()));
        names.add(label(item, terms.block()));
      }
      if (values.size() > QuerySyntax.MAX_COLUMNS) {
        throw QuerySyntax.tooManyColumns();
      }
    }
    return new SelectList(names, values);
  }

  /** The items' names over rows that do not exist. */
  static Bound ofNulls(List<QuerySyntax.Item> items, Block block, Rel noRows) {
    List<String> names = items.stream().map(item -> label(item, block)).toList();
    return new Bound(noRows, Collections.nCopies(items.size(), new Expr.Untyped(null)), names);
  }

  private static List<Names.Column> starred(Term.Star star, TermBinder terms) {
    List<String> table = star.table();
    Scope scope = terms.scope();
    if (table.isEmpty() && scope.names().equals(Names.NONE)) {
      throw SqlErrors.syntax("SELECT * with no tables specified is not valid");
    }
    List<Names.Column> columns =
        table.isEmpty() ? scope.names().columns() : terms.columnsOf(star, table);
    List<Names.Column> shown = columns.stream().filter(column -> !column.hidden()).toList();
    terms
        .block()
        .statement()
        .noteImplied(
            star,
            shown.stream()
                .map(
                    column ->
                        table.isEmpty()
                            ? scope.names().path(column)
                            : scope.table(table).path(column)));
    return shown;
  }

  private static String label(QuerySyntax.Item item, Block block) {
    return item.alias() != null ? item.alias() : label(item.term(), block);
  }

  /** PostgreSQL's name for an output that has no alias. */
  private static String label(Term term, Block block) {
    String own = ownName(term, block);
    if (own != null) {
      return own;
    }
    return switch (term) {
      case Term.Cast cast -> cast.type().name();
      case Term.Case _ -> "case";
      case Term.Collate collate -> label(collate.operand(), block);
      default -> NO_NAME;
    };
  }

  private static @Nullable String ownName(Term term, Block block) {
    return switch (term) {
      case Term.Name name -> name.column();
      case Term.Call call -> call.name();
      case Term.FieldOf field -> field.field();
      case Term.Exists _ -> "exists";
      case Term.Array _, Term.ArrayOf _ -> "array";
      case Term.Subquery subquery -> block.columnName(subquery);
      case Term.Cast cast -> ownName(cast.operand(), block);
      case Term.Collate collate -> ownName(collate.operand(), block);
      case Term.Subscript subscript -> ownName(subscript.array(), block);
      case Term.Case choice when choice.otherwise() != null -> ownName(choice.otherwise(), block);
      default -> null;
    };
  }

  List<SortKey> order(List<Term.Ordering> written, TermBinder terms) {
    return written.stream()
        .map(key -> new SortKey(resolve(key.key(), terms), key.descending(), key.nullsFirst()))
        .toList();
  }

  /** The output that a bare name or a number stands for, or else the expression itself. */
  Expr resolve(Term term, TermBinder terms) {
    if (term instanceof Term.Numeral(String digits) && digits.matches("-?\\d{1,9}")) {
      int position = Integer.parseInt(digits);
      if (position < 1 || position > values.size()) {
        throw SqlErrors.badReference(
            terms.clause() + " position " + position + " is not in select list");
      }
      return reused(values.get(position - 1), terms);
    }
    if (term instanceof Term.Numeral || term instanceof Term.Text || term instanceof Term.Null) {
      throw SqlErrors.syntax("non-integer constant in " + terms.clause());
    }
    Draws draws = terms.block().draws();
    Expr found = null;
    if (term instanceof Term.Name name && name.parts().size() == 1) {
      for (int i = 0; i < names.size(); i++) {
        if (names.get(i).equals(name.column())) {
          if (found != null && !draws.spelling(found).equals(draws.spelling(values.get(i)))) {
            throw SqlErrors.ambiguous(terms.clause() + " \"" + name.column() + "\"");
          }
          found = found == null ? values.get(i) : found;
        }
      }
    }
    return found != null ? reused(found, terms) : draws.key(values, Typing.typed(terms.bind(term)));
  }

  private static Expr reused(Expr output, TermBinder terms) {
    return Typing.typed(terms.block().statement().variables().copy(output));
  }
}
