package winnow.query.sql;

import static winnow.query.sql.rel.Exprs.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** Binds operators, and their forms over rows, lists, arrays and subqueries. */
record ComparisonBinder(TermBinder terms) {
  private static final int MAX_ORDERED_FIELDS = 32;
  private static final Map<String, String> OPPOSITES =
      Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");
  private static final Map<String, String> PATTERN_MATCHES = Map.of("~~", "like", "~~*", "ilike");

  Expr operator(Term.Operator operator) {
    String name = operator.name();
    List<Term> operands = operator.operands();
    if (name.equals("not") && operands.getFirst() instanceof Term.Operator inner) {
      String opposite = oppositeTest(inner.name());
      if (!opposite.isEmpty() && !(inner.operands().getFirst() instanceof Term.Row)) {
        return Typing.call(opposite, terms.bindAll(inner.operands()));
      }
    }
    if (operands.size() == 2
        && operands.getFirst() instanceof Term.Row
        && operands.getLast() instanceof Term.Subquery) {
      throw Tokens.unsupported("comparing a row with a subquery, other than by IN, ANY or ALL,");
    }
    if (operands.size() == 2 && operands.getFirst() instanceof Term.Row) {
      return compare(name, fields(operands.getFirst()), fields(operands.getLast()));
    }
    Expr result = apply(name, terms.bindAll(operands));
    // NOT IN, NOT LIKE and their kin are read as NOT of the plain form.
    return Exprs.isCall(result, "not") ? withImpliedParts(result) : result;
  }

  private Expr withImpliedParts(Expr test) {
    test.operands().forEach(terms.block()::implied);
    return test;
  }

  private static String oppositeTest(String test) {
    return test.equals("is null") || test.equals("is distinct from")
        ? "is not" + test.substring("is".length())
        : "";
  }

  private static Expr apply(String name, List<Expr> operands) {
    if (name.startsWith("!~")) {
      return call("not", apply(name.substring(1), operands));
    }

    return Typing.call(PATTERN_MATCHES.getOrDefault(name, name), operands);
  }

  private List<Expr> fields(Term term) {
    return terms.bindAll(term instanceof Term.Row(List<Term> fields) ? fields : List.of(term));
  }

  /** Compares two rows of one or more fields. */
  private Expr compare(String name, List<Expr> left, List<Expr> right) {
    if (left.size() != right.size()) {
      throw SqlErrors.syntax("unequal number of entries in row expressions");
    }
    List<Expr> pairs =
        IntStream.range(0, left.size())
            .mapToObj(i -> terms.learn(apply(name, List.of(left.get(i), right.get(i)))))
            .toList();
    if (pairs.size() == 1) {
      return pairs.getFirst();
    }
    return switch (name) {
      case "=" -> Expr.and(pairs);
      case "<>", "is distinct from" -> Typing.call("or", pairs);
      case "<", "<=", ">", ">=" -> ordered(name, left, right, pairs.getLast());
      default -> throw Tokens.unsupported("operator " + name + " on rows");
    };
  }

  /** The first pair that is not equal decides. */
  private Expr ordered(String name, List<Expr> left, List<Expr> right, Expr lastPair) {
    if (left.size() > MAX_ORDERED_FIELDS) {
      throw Tokens.unsupported("ordering rows of more than " + MAX_ORDERED_FIELDS + " fields");
    }
    Expr rest = lastPair;
    for (int i = left.size() - 2; i >= 0; i--) {
      Expr decides = call(name.substring(0, 1), left.get(i), right.get(i));
      if (Typing.isVolatile(decides)) {
        throw Tokens.unsupported("ordering rows by a random value before their last field");
      }
      rest = call("or", decides, call("and", copy(call("=", left.get(i), right.get(i))), rest));
    }
    return withImpliedParts(rest);
  }

  private Expr copy(Expr expr) {
    return terms.block().statement().variables().copy(expr);
  }

  Expr in(Term.In in) {
    if (in.operand() instanceof Term.Row) {
      List<Expr> row = fields(in.operand());
      return either(
          in.values().stream()
              .map(value -> compare("=", Expr.map(row, this::copy), fields(value)))
              .toList());
    }
    return Typing.in(terms.bind(in.operand()), terms.bindAll(in.values()));
  }

  private static Expr either(List<Expr> tests) {
    return switch (tests.size()) {
      case 0 -> Expr.Literal.FALSE;
      case 1 -> tests.getFirst();
      default -> Typing.call("or", tests);
    };
  }

  /** {@code x op ALL (values)} is {@code NOT (x opposite ANY (values))}. */
  Expr quantified(Term.Quantified quantified) {
    if (!quantified.all()) {
      return any(quantified, quantified.operator(), false);
    }
    String opposite = OPPOSITES.get(quantified.operator());
    return withImpliedParts(
        call(
            "not",
            any(
                quantified,
                opposite == null ? quantified.operator() : opposite,
                opposite == null)));
  }

  private Expr any(Term.Quantified quantified, String operator, boolean negated) {
    List<Expr> left = fields(quantified.left());
    // An array would be taken apart again for each row.
    Term right =
        quantified.right() instanceof Term.ArrayOf array && left.size() == 1
            ? new Term.Subquery(array.query())
            : quantified.right();
    if (right instanceof Term.Subquery subquery) {
      return terms
          .block()
          .once(
              quantified.right(),
              List.of(left, operator, negated),
              terms.scope(),
              () -> anyRow(left, operator, negated, subquery));
    }
    List<Term> written = ArrayTerms.elements(quantified.right());
    if (left.size() != 1) {
      throw Tokens.unsupported("an array of rows");
    }
    if (written == null) {
      return anyOfText(left.getFirst(), operator, negated, quantified.right());
    }
    Expr sought = left.getFirst();
    List<Expr> elements = Typing.elements(terms.bindAll(written));
    if (quantified.right() instanceof Term.Array && sought.type().kind() == Kind.CHAR) {
      // Strings in ARRAY[...] are text, in which trailing spaces count.
      elements = Expr.map(elements, Typing::typed);
    }
    Expr any =
        operator.equals("=")
            ? Typing.equalsAny(sought, elements)
            : either(
                Expr.map(
                    elements,
                    element -> test(operator, negated, List.of(copy(sought)), List.of(element))));
    if (Typing.isVolatile(sought) && elements.size() > 1 && !(any instanceof Expr.In)) {
      throw Tokens.unsupported("a random value before ANY or ALL, other than = ANY of constants,");
    }
    return elements.size() == 1 ? terms.block().impliedWhole(any) : withImpliedParts(any);
  }

  private Expr anyRow(List<Expr> left, String operator, boolean negated, Term.Subquery subquery) {
    Block block = terms.block();
    Bound query = terms.subquery(subquery.query()).computed(block.statement().variables());
    if (query.outputs().size() != left.size()) {
      throw SqlErrors.syntax(
          "subquery has too "
              + (query.outputs().size() > left.size() ? "many" : "few")
              + " columns");
    }
    Expr test = test(operator, negated, left, query.outputs());
    return block.want(new Block.Any(query.rel(), test), Type.BOOL);
  }

  private Expr test(String operator, boolean negated, List<Expr> left, List<Expr> right) {
    Expr test = Typing.coerce(compare(operator, left, right), Type.BOOL);
    return negated ? call("not", test) : test;
  }

  /** An array that is not written out. A parameter of no declared type is the text of one. */
  private Expr anyOfText(Expr sought, String operator, boolean negated, Term array) {
    List<Type> casts = new ArrayList<>();
    Term bare = array;
    while (bare instanceof Term.Cast cast && cast.type().array()) {
      casts.addFirst(Introspection.elementType(cast.type()));
      bare = cast.operand();
    }
    Expr text = terms.bind(bare);
    if (!casts.isEmpty() && bare instanceof Term.Name name) {
      text = new Introspection(terms).asArray(name, text, casts.getFirst().kind());
    }
    BindingContext statement = terms.block().statement();
    Type wanted = casts.isEmpty() ? Typing.typed(sought).type() : casts.getFirst();
    statement.parameters().noteArray(text, wanted.kind());
    Type own = text.type().element();
    boolean becomesList =
        operator.equals("=")
            && Exprs.reads(text).isEmpty()
            && !Typing.isVolatile(text)
            && hasParameter(text);
    if (own != null && !becomesList) {
      Bound elements = new RowFunctions(statement, terms.scope()).unnest(Rel.unit(), List.of(text));
      Expr element = elements.outputs().getFirst();
      for (Type type : casts) {
        element = Typing.cast(element, type);
      }
      Expr test = test(operator, negated, List.of(sought), List.of(element));
      if (operator.equals("=") && sought.type().element() == null) {
        Expr operand = Typing.isUntyped(sought) ? test.operands().getFirst() : sought;
        return Typing.equalsAnyOfArray(Typing.joinKey(operand, element, false).left(), text, casts);
      }
      if (Typing.isVolatile(text) && Exprs.reads(text).isEmpty()) {
        throw Tokens.unsupported(
            "a random array that reads no column, other than in = ANY and <> ALL,");
      }
      Block block = terms.block();
      Expr any =
          block.once(
              array,
              List.of(sought, operator, negated, text),
              terms.scope(),
              () -> block.want(new Block.Any(elements.rel(), test), Type.BOOL));
      return Typing.caseOf(
          List.of(call("is not null", text)), List.of(any), new Expr.Untyped(null));
    }
    if (!operator.equals("=")) {
      throw Tokens.unsupported("an array that is not written out, other than in = ANY and <> ALL,");
    }
    if (!Exprs.reads(text).isEmpty()) {
      return new Introspection(terms).holds(text, sought);
    }
    return Typing.equalsAnyOfText(
        sought, own != null ? text : Typing.coerce(text, Type.TEXT), casts);
  }

  private static boolean hasParameter(Expr expr) {
    return expr instanceof Expr.Parameter
        || expr.operands().stream().anyMatch(ComparisonBinder::hasParameter);
  }
}
