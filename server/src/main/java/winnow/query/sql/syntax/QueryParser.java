package winnow.query.sql.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.sql.syntax.QuerySyntax.From;
import winnow.query.sql.syntax.QuerySyntax.Item;
import winnow.query.sql.syntax.Token.Sort;

/** Reads a query by PostgreSQL's grammar. */
public final class QueryParser {
  private final Tokens in;
  private final TermParser terms;
  private final List<Mention> mentions = new ArrayList<>();
  private final IdentityHashMap<QuerySyntax.Select, Integer> groupingEnds = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Sql> places = new IdentityHashMap<>();
  private final IdentityHashMap<Term, Sql> qualifiers = new IdentityHashMap<>();

  /** The bytes {@code [from, to)} of the text, which name a table or view. */
  public record Mention(@Nullable String schema, String name, int from, int to, Form form) {
    /** In FROM with an alias or without one, or a whole {@code TABLE name}. */
    public enum Form {
      ALIASED,
      BARE,
      TABLE
    }
  }

  public QueryParser(Tokens in) {
    this.in = in;
    this.terms = new TermParser(in, this);
  }

  /** Reads a query that ends the statement. */
  public QuerySyntax statement() {
    QuerySyntax query = query();
    while (in.sees(";")) {
      in.take();
    }
    in.expect(Sort.END);
    return query;
  }

  /** Those that were read so far, in their order. A use of a WITH entry is none. */
  public List<Mention> mentions() {
    return mentions;
  }

  /** Where the token after the GROUP BY clause of a SELECT that it has read starts. */
  public int afterGrouping(QuerySyntax.Select select) {
    return Objects.requireNonNull(groupingEnds.get(select));
  }

  /** What stands before the last dot of a column or a star; null if it has read no such term. */
  public @Nullable Sql qualifierOf(Term column) {
    return qualifiers.get(column);
  }

  Term qualified(Term column, Token first, Token lastDot) {
    Sql start = first.written();
    qualifiers.put(column, new Sql(start.bytes(), start.from(), lastDot.written().from()));
    return column instanceof Term.Star ? placed(column, first) : column;
  }

  /** The text of a star, or of a natural join from that word on, up to the next token. */
  public @Nullable Sql placeOf(Object syntax) {
    return places.get(syntax);
  }

  private <T> T placed(T syntax, Token first) {
    places.put(
        syntax,
        new Sql(first.written().bytes(), first.written().from(), in.peek().written().from()));
    return syntax;
  }

  boolean seesQuery() {
    return in.sees("select") || in.sees("with") || in.sees("values", "(") || in.sees("table");
  }

  /** Reads one expression. */
  public Term term() {
    return terms.term();
  }

  public QuerySyntax query() {
    int level = in.descend();
    List<QuerySyntax.With> with = List.of();
    Map<String, Integer> hidingFrom = new HashMap<>();
    if (in.accept("with")) {
      boolean recursive = in.accept("recursive");
      int start = in.lexer().start();
      with =
          in.list(
              () -> {
                QuerySyntax.With entry = with(recursive);
                hidingFrom.put(entry.name(), recursive ? start : in.lexer().start());
                return entry;
              });
    }
    QuerySyntax query = continued(primary());
    in.ascend(level);
    if (with.isEmpty()) {
      return query;
    }
    mentions.removeIf(
        each ->
            each.schema() == null
                && each.from() >= hidingFrom.getOrDefault(each.name(), Integer.MAX_VALUE));
    QuerySyntax inner =
        query.with().isEmpty() ? query : QuerySyntax.of(new QuerySyntax.Nested(query));
    return new QuerySyntax(
        with, inner.body(), inner.order(), inner.limit(), inner.offset(), inner.ties());
  }

  /** Reads the set operations and clauses that may follow a query's first part. */
  QuerySyntax continued(QuerySyntax first) {
    QuerySyntax query = intersections(first);
    while (in.sees("union") || in.sees("except")) {
      String operator = in.take().text();
      boolean all = !in.accept("distinct") && in.accept("all");
      List<QuerySyntax> inputs = new ArrayList<>(List.of(query));
      do {
        inputs.add(intersections(primary()));
      } while (operator.equals("union") && acceptUnion(all));
      query = QuerySyntax.of(new QuerySyntax.SetOperation(operator, all, inputs));
      in.descend();
    }
    return clauses(query);
  }

  private boolean acceptUnion(boolean all) {
    return all
        ? in.accept("union", "all")
        : !in.sees("union", "all") && (in.accept("union", "distinct") || in.accept("union"));
  }

  private QuerySyntax intersections(QuerySyntax first) {
    QuerySyntax query = first;
    while (in.accept("intersect")) {
      boolean all = !in.accept("distinct") && in.accept("all");
      query =
          QuerySyntax.of(new QuerySyntax.SetOperation("intersect", all, List.of(query, primary())));
      in.descend();
    }
    return query;
  }

  /** As in PostgreSQL, clauses after a parenthesis belong to the query inside it. */
  private QuerySyntax clauses(QuerySyntax query) {
    List<Term.Ordering> order = query.order();
    if (in.sees("order")) {
      once(!order.isEmpty(), "ORDER BY");
      order = terms.orderBy();
    }
    Term limit = query.limit();
    Term offset = query.offset();
    boolean ties = query.ties();
    while (in.sees("limit") || in.sees("fetch") || in.sees("offset")) {
      if (in.accept("offset")) {
        once(offset != null, "OFFSET");
        offset = terms.term();
        acceptRows();
      } else {
        once(limit != null, "LIMIT");
        boolean fetch = in.sees("fetch");
        limit = limit();
        ties = fetch && acceptTies(order);
      }
    }
    if (in.sees("for") && !in.accept("for", "read", "only")) {
      throw Tokens.unsupported("a locking clause (FOR UPDATE, FOR SHARE)");
    }
    return new QuerySyntax(query.with(), query.body(), order, limit, offset, ties);
  }

  private boolean acceptTies(List<Term.Ordering> order) {
    if (!in.accept("with", "ties")) {
      in.expect("only");
      return false;
    }
    if (order.isEmpty()) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
    }
    return true;
  }

  private static void once(boolean seen, String clause) {
    if (seen) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed");
    }
  }

  private boolean acceptRows() {
    return in.accept("rows") || in.accept("row");
  }

  private Term limit() {
    if (in.accept("limit")) {
      return in.accept("all") ? new Term.Null() : terms.term();
    }
    if (!in.accept("fetch", "next")) {
      in.expect("fetch", "first");
    }
    Term count = in.sees("row") || in.sees("rows") ? new Term.Numeral("1") : terms.term();
    if (!acceptRows()) {
      throw in.unexpected();
    }
    return count;
  }

  private QuerySyntax.With with(boolean recursive) {
    String name = in.name();
    List<String> columns = columnNames();
    in.expect("as");
    if (!in.accept("not", "materialized")) {
      in.accept("materialized");
    }
    QuerySyntax query = in.inParentheses(this::query);
    in.refuse("the SEARCH clause", "search");
    in.refuse("the CYCLE clause", "cycle");
    return new QuerySyntax.With(name, columns, query, recursive);
  }

  private List<String> columnNames() {
    return in.sees("(") ? in.inParentheses(() -> in.list(in::name)) : List.of();
  }

  private QuerySyntax primary() {
    if (in.sees("(")) {
      return in.inParentheses(this::query);
    }
    if (in.accept("values")) {
      return QuerySyntax.of(new QuerySyntax.Values(in.list(() -> in.inParentheses(terms::terms))));
    }
    if (in.sees("table")) {
      return QuerySyntax.select(new Term.Star(List.of()), table(false));
    }
    for (String change : List.of("insert", "update", "delete")) {
      if (in.sees(change)) {
        throw Tokens.unsupported(change + " inside a query");
      }
    }
    in.expect("select");
    return QuerySyntax.of(select());
  }

  private QuerySyntax.Select select() {
    List<Term> distinctOn = null;
    if (!in.accept("all") && in.accept("distinct")) {
      distinctOn = in.accept("on") ? in.inParentheses(terms::terms) : List.of();
    }
    boolean noItems = distinctOn == null && (in.sees("from") || in.peek().sort() == Sort.END);
    List<Item> items = noItems ? List.of() : in.list(this::item);
    if (in.sees("into")) {
      throw Tokens.unsupported("SELECT INTO");
    }
    List<From> from = in.accept("from") ? in.list(this::from) : List.of();
    Term where = in.accept("where") ? terms.term() : null;
    List<List<Term>> sets =
        in.accept("group", "by") ? new GroupingParser(in, terms).sets() : List.of();
    int afterGrouping = in.lexer().start();
    Term having = in.accept("having") ? terms.term() : null;
    QuerySyntax.Select select =
        new QuerySyntax.Select(distinctOn, items, from, where, sets, having, windows());
    if (!sets.isEmpty()) {
      groupingEnds.put(select, afterGrouping);
    }
    return select;
  }

  private Map<String, Term.Window> windows() {
    if (!in.accept("window")) {
      return Map.of();
    }
    Map<String, Term.Window> windows = new HashMap<>();
    do {
      String name = in.name();
      in.expect("as");
      if (windows.put(name, terms.calls().window()) != null) {
        throw new WinnowException(
            SqlState.BAD_WINDOW, "window \"" + name + "\" is already defined");
      }
    } while (in.accept(","));
    return windows;
  }

  private Item item() {
    if (in.sees("*")) {
      return new Item(placed(new Term.Star(List.of()), in.take()), null);
    }
    Term term = terms.term();
    Token next = in.peek();
    boolean bare =
        next.sort() == Sort.QUOTED_NAME
            || (next.sort() == Sort.WORD && Identifiers.mayLabelWithoutAs(next.text()));
    return new Item(term, bare || in.accept("as") ? in.label() : null);
  }

  private From from() {
    int level = in.descend();
    From from = joins(source());
    in.ascend(level);
    return from;
  }

  private From joins(From first) {
    From left = first;
    while (true) {
      Token start = in.peek();
      boolean cross = in.accept("cross");
      boolean natural = !cross && in.accept("natural");
      String kind = cross ? "inner" : joinKind();
      if (kind == null && !natural) {
        return left;
      }
      in.expect("join");
      in.descend();
      From right = cross || natural ? source() : from();
      Term on = null;
      List<String> using = List.of();
      if (!cross && !natural) {
        if (in.accept("using")) {
          using = in.inParentheses(() -> in.list(in::name));
          in.refuse("an alias after USING", "as");
        } else {
          in.expect("on");
          on = terms.term();
        }
      }
      left = new QuerySyntax.Join(kind == null ? "inner" : kind, left, right, on, using, natural);
      left = natural ? placed(left, start) : left;
    }
  }

  private @Nullable String joinKind() {
    if (in.sees("join") || in.accept("inner")) {
      return "inner";
    }
    if (in.sees("left") || in.sees("right") || in.sees("full")) {
      String kind = in.take().text();
      in.accept("outer");
      return kind;
    }
    return null;
  }

  private From source() {
    boolean lateral = in.accept("lateral");
    in.refuse("ROWS FROM", "rows", "from", "(");
    From source;
    if (in.sees("(")) {
      source = in.inParentheses(() -> nested(lateral));
    } else if (in.peek(1).is("(") || (in.peek(1).is(".") && in.peek(3).is("("))) {
      List<String> name = new ArrayList<>(List.of(in.label()));
      if (in.accept(".")) {
        name.add(in.label());
      }
      source = new QuerySyntax.Function(terms.calls().call(name), in.accept("with", "ordinality"));
    } else {
      source = table(true);
    }
    if (in.accept("as") || in.seesName()) {
      source = new QuerySyntax.Aliased(source, in.name(), columnNames());
    }
    if (in.sees("tablesample")) {
      throw Tokens.unsupported("TABLESAMPLE");
    }
    return source;
  }

  private From nested(boolean lateral) {
    if (seesQuery()) {
      return new QuerySyntax.Derived(query(), lateral);
    }
    From inner = from();
    if (inner instanceof QuerySyntax.Derived derived) {
      return new QuerySyntax.Derived(continued(derived.query()), lateral);
    }
    if (!(inner instanceof QuerySyntax.Join)) {
      throw in.unexpected();
    }
    return inner;
  }

  /** There is one database, so its name before a schema says nothing. */
  private From table(boolean inFrom) {
    int from = (inFrom ? in.peek() : in.take()).written().from();
    in.accept("only");
    String schema = null;
    Token token = in.peek();
    String name = in.name();
    for (int dots = 0; dots < 2 && in.accept("."); dots++) {
      schema = name;
      token = in.peek();
      name = in.label();
    }
    int to = (in.sees("*") ? in.take() : token).written().to();
    Mention.Form form = in.sees("as") || in.seesName() ? Mention.Form.ALIASED : Mention.Form.BARE;
    mentions.add(new Mention(schema, name, from, to, inFrom ? form : Mention.Form.TABLE));
    return new QuerySyntax.Named(schema, name);
  }
}
