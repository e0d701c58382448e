package winnow.query.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Leakproof;
import winnow.query.sql.rel.ProbedTables;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.rel.RowNumbers;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;

/** What all parts of one statement share while it is bound. */
final class BindingContext {
  private final Schemas schemas;
  private final RelVariables variables = new RelVariables();
  private final Parameters parameters;
  private final Set<String> named = new TreeSet<>();
  private final Set<String> numberedViews = new HashSet<>();
  private final Set<String> showingViews = new HashSet<>();
  private final List<Set<String>> authors = new ArrayList<>(ViewBounds.NONE.authors());
  private final Set<String> reached = new TreeSet<>();
  private final IdentityHashMap<QuerySyntax.Select, Set<List<String>>> dependents =
      new IdentityHashMap<>();
  private final IdentityHashMap<Term, Names.Range> qualified = new IdentityHashMap<>();
  private final IdentityHashMap<Object, List<List<String>>> implied = new IdentityHashMap<>();
  private final boolean forOutsider;
  private final Set<Long> outgrownViews = new HashSet<>();
  private boolean expandsViews = true;
  private boolean readsCatalog;
  private boolean viewsMayFail;

  BindingContext(Schemas schemas, List<@Nullable Type> declared, boolean forOutsider) {
    this.forOutsider = forOutsider;
    this.schemas = schemas;
    this.parameters = new Parameters(declared);
  }

  /** For learning about one text, and not for running it: its views have only their columns. */
  static BindingContext withoutViews(Schemas schemas) {
    BindingContext statement = new BindingContext(schemas, List.of(), false);
    statement.expandsViews = false;
    return statement;
  }

  /** Whether its user may not read all that its views do. */
  boolean isForOutsider() {
    return forOutsider;
  }

  boolean expandsViews() {
    return expandsViews;
  }

  Schemas schemas() {
    return schemas;
  }

  RelVariables variables() {
    return variables;
  }

  Parameters parameters() {
    return parameters;
  }

  /** Whether it has named a table of pg_catalog or information_schema so far. */
  boolean readsCatalog() {
    return readsCatalog;
  }

  void noteCatalogRead() {
    readsCatalog = true;
  }

  /** Binds a view's text as it would be bound alone, whatever was named before it. */
  Bound apart(Supplier<Bound> view) {
    boolean before = readsCatalog;
    readsCatalog = false;
    try {
      return view.get();
    } finally {
      readsCatalog |= before;
    }
  }

  /** The ids of the views whose {@code *} was found to cover more columns than they have. */
  Set<Long> outgrownViews() {
    return outgrownViews;
  }

  void noteView(Rel rows) {
    viewsMayFail = viewsMayFail || Leakproof.mayReveal(rows);
  }

  /** Notes a view through which a job may follow {@code _seq}, and gives the rows to use. */
  Rel numberedView(String name, Rel rows, List<? extends Expr> outputs) {
    numberedViews.add(name);
    if (RowNumbers.areShown(rows, outputs)) {
      showingViews.add(name);
    }
    return RowNumbers.withBoundsMarked(rows, mark -> markWithin(name, mark));
  }

  private int markWithin(String view, int innerMark) {
    Set<String> views = new HashSet<>(authors.get(innerMark));
    views.add(view);
    if (!authors.contains(views)) {
      authors.add(Set.copyOf(views));
    }
    return authors.indexOf(views);
  }

  ViewBounds viewBounds(Rel statement, Plan marked) {
    return new ViewBounds(
        Set.copyOf(numberedViews),
        Set.copyOf(showingViews),
        List.copyOf(authors),
        authors.size() > 1 ? marked : null,
        forOutsider ? ProbedTables.of(statement) : ProbedTables.NONE);
  }

  boolean viewsMayFail() {
    return viewsMayFail;
  }

  void noteDependent(QuerySyntax.Select select, List<String> column) {
    dependents.computeIfAbsent(select, _ -> new LinkedHashSet<>()).add(column);
  }

  /** The columns that each SELECT may use only because it groups by their table's key. */
  IdentityHashMap<QuerySyntax.Select, Set<List<String>>> dependents() {
    return dependents;
  }

  void noteQualified(Term column, Names.Range table) {
    qualified.put(column, table);
  }

  /** The table of each column or star that was written with one. */
  IdentityHashMap<Term, Names.Range> qualified() {
    return qualified;
  }

  /** The columns are worked out only for a text that is being learnt about. */
  void noteImplied(Object syntax, Stream<List<String>> columns) {
    if (!expandsViews) {
      implied.put(syntax, columns.toList());
    }
  }

  /** The columns that each star stands for, and that each natural join compares. */
  IdentityHashMap<Object, List<List<String>>> impliedColumns() {
    return implied;
  }

  void noteRelation(String name, boolean insideView) {
    reached.add(name);
    if (!insideView) {
      named.add(name);
    }
  }

  /** The users' tables and views that the statement names, perhaps with all that its views read. */
  Set<String> relations(boolean throughViews) {
    return Set.copyOf(throughViews ? reached : named);
  }
}
