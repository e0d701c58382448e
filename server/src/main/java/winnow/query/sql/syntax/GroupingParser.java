package winnow.query.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Reads a GROUP BY clause, and spells its ROLLUP, CUBE and GROUPING SETS out as plain sets. */
final class GroupingParser {
  private static final int MAX_SETS = 256;

  private final Tokens in;
  private final TermParser terms;

  GroupingParser(Tokens in, TermParser terms) {
    this.in = in;
    this.terms = terms;
  }

  List<List<Term>> sets() {
    if (!in.accept("all") && in.sees("distinct")) {
      throw Tokens.unsupported("GROUP BY DISTINCT");
    }
    List<List<Term>> sets = List.of(List.of());
    do {
      sets = product(sets, element());
    } while (in.accept(","));
    return sets;
  }

  private List<List<Term>> element() {
    List<List<Term>> sets = new ArrayList<>();
    if (in.accept("grouping", "sets")) {
      int level = in.descend();
      in.inParentheses(() -> in.list(this::element)).forEach(sets::addAll);
      in.ascend(level);
    } else if (in.sees("rollup", "(")) {
      List<Term> prefix = new ArrayList<>();
      sets.add(List.of());
      for (List<Term> unit : units()) {
        prefix.addAll(unit);
        sets.addFirst(List.copyOf(prefix));
        limit(sets.size());
      }
    } else if (in.sees("cube", "(")) {
      sets.add(List.of());
      for (List<Term> unit : units()) {
        sets = product(sets, List.of(unit, List.of()));
      }
    } else {
      sets.add(in.accept("(", ")") ? List.of() : unit());
    }
    limit(sets.size());
    return sets;
  }

  private List<List<Term>> units() {
    in.take();
    return in.inParentheses(() -> in.list(this::unit));
  }

  private List<Term> unit() {
    Term term = terms.term();
    return term instanceof Term.Row(List<Term> fields) ? fields : List.of(term);
  }

  private static List<List<Term>> product(List<List<Term>> lefts, List<List<Term>> rights) {
    limit(lefts.size() * rights.size());
    List<List<Term>> sets = new ArrayList<>();
    for (List<Term> left : lefts) {
      for (List<Term> right : rights) {
        List<Term> set = new ArrayList<>(left);
        set.addAll(right);
        if (set.size() > QuerySyntax.MAX_COLUMNS) {
          throw QuerySyntax.tooManyColumns();
        }
        sets.add(set);
      }
    }
    return sets;
  }

  private static void limit(int sets) {
    if (sets > MAX_SETS) {
      throw new WinnowException(
          SqlState.TOO_COMPLEX, "too many grouping sets present (maximum " + MAX_SETS + ")");
    }
  }
}
