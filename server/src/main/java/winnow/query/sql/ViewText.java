package winnow.query.sql;

import static winnow.base.value.Identifiers.quote;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.View;
import winnow.query.plan.Plan.Mode;
import winnow.query.sql.ViewEdits.Edit;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QueryParser.Mention;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Token;
import winnow.query.sql.syntax.Tokens;

/**
 * Shows a view as a query that would make it anew, from its tables as they are now. What still
 * means the same stays as it was written.
 */
public final class ViewText {
  private static final String PUBLIC = "public";

  private final Catalog catalog;
  private final Schemas whole;
  private final View view;

  /** All names and keywords in the text. */
  private final Set<String> words = new HashSet<>();

  /** The names of tables that stand between a schema and a column. */
  private final Set<String> betweenDots = new HashSet<>();

  /** Whether the text may use columns without naming them. */
  private boolean starred;

  /** Whether a table has become a subquery with hidden columns, which are not hidden there. */
  private boolean unhides;

  /** Where each token ends, other than a semicolon. */
  private final NavigableSet<Integer> ends = new TreeSet<>();

  private ViewText(Catalog catalog, Schemas whole, View view) {
    this.whole = whole;
    this.catalog = catalog;
    this.view = view;
    boolean opened = false;
    for (Tokens in = new Tokens(view.sql()); in.peek().sort() != Token.Sort.END; ) {
      Token token = in.take();
      if (token.isName()) {
        words.add(token.text());
      }
      if (token.is(".") && in.peek(1).is(".")) {
        betweenDots.add(in.peek().text());
      }
      starred |= (token.is("*") && !opened) || token.is("table") || token.is("natural");
      opened = token.is("(");
      if (!token.is(";")) {
        ends.add(token.written().to());
      }
    }
  }

  /** The text for a role that may see only this catalog, which is a part of the whole. */
  public static String current(Catalog catalog, Schemas whole, View view) {
    return new ViewText(catalog, whole, view).text();
  }

  private String text() {
    QueryParser parser = new QueryParser(new Tokens(view.sql()));
    QuerySyntax query = parser.statement();
    boolean seesSources =
        view.sources().stream().allMatch(id -> Relations.name(catalog, id) != null);
    Map<List<String>, String> aliases = new HashMap<>();
    // Only PostgreSQL counts a subquery's whole rows. Where it cannot run the text, _seq does.
    if (starred
        && words.contains("count")
        && (words.contains(PlanText.REPLACED_VERSION)
            || parser.mentions().stream()
                .anyMatch(mention -> Tables.MODES.get(schemaOf(mention)) == Mode.LATEST))) {
      words.add(PlanText.SEQ);
    }
    List<Edit> edits = tableEdits(parser.mentions(), aliases);
    edits.addAll(ViewEdits.of(whole, view, ends, seesSources, unhides, aliases));
    edits.sort(Comparator.comparingInt(Edit::from));
    byte[] written = Sql.of(view.sql()).bytes();
    StringBuilder text = new StringBuilder();
    int copied = 0;
    for (Edit edit : edits) {
      if (edit.from() >= copied) {
        text.append(new Sql(written, copied, edit.from())).append(edit.text());
        copied = edit.to();
      }
    }
    text.append(new Sql(written, copied, ends.last()));
    return namesItsColumns(query)
        ? text.toString()
        : "SELECT * FROM (%s) AS %s (%s)"
            .formatted(
                text,
                quote(view.name()),
                names(view.fields()).stream()
                    .map(Identifiers::quote)
                    .collect(Collectors.joining(", ")));
  }

  /**
   * Replaces the tables that have changed, and notes the aliases that their names become. That is
   * {@code "public.t"} where a schema may be all that tells a table from another.
   */
  private List<Edit> tableEdits(List<Mention> mentions, Map<List<String>, String> aliases) {
    List<Edit> edits = new ArrayList<>();
    for (Mention mention : mentions) {
      List<String> table = List.of(schemaOf(mention), mention.name());
      String alias =
          quote(betweenDots.contains(mention.name()) ? String.join(".", table) : mention.name());
      String other = inPlaceOf(mention, alias);
      if (other != null) {
        edits.add(new Edit(mention.from(), mention.to(), other));
        aliases.put(table, alias);
      }
    }
    return edits;
  }

  private static String schemaOf(Mention mention) {
    return mention.schema() == null ? PUBLIC : mention.schema();
  }

  /** Null if the mention may stay. */
  private @Nullable String inPlaceOf(Mention mention, String alias) {
    String schema = schemaOf(mention);
    View.Source source = view.reads().get(mention.name());
    Mode mode = Tables.MODES.get(schema);
    if (source == null || mode == null) {
      return null;
    }
    // With its schema, the new name cannot be taken for that of a WITH entry.
    String rows = schema + "." + quote(source.name(whole.catalog()));
    String columns =
        formerColumns(source, mode, mention.form() == Mention.Form.TABLE ? Set.of() : words);
    if (columns != null) {
      rows = "(SELECT " + columns + " FROM " + rows + ")";
    } else if (source.name(whole.catalog()).equals(mention.name())) {
      return null;
    }
    String aliased = rows + " AS " + alias;
    return switch (mention.form()) {
      case ALIASED -> rows;
      case BARE -> aliased;
      case TABLE -> "SELECT * FROM " + aliased;
    };
  }

  /**
   * A select list of the columns that the view knows. Null if no change can matter to it, or if the
   * source is hidden from the role that looks.
   */
  private @Nullable String formerColumns(View.Source source, Mode mode, Set<String> named) {
    List<Field> fields = Relations.fields(catalog, source.name(whole.catalog()));
    if (fields == null) {
      return null;
    }
    List<String> former = source.columns();
    List<String> now = names(fields);
    List<String> changed = new ArrayList<>(now.subList(former.size(), now.size()));
    List<String> items = new ArrayList<>();
    Table table = catalog.table(source.id());
    for (int i = 0; i < former.size(); i++) {
      if (former.get(i).isEmpty()
          || (mode == Mode.KEYS && table != null && !table.key().contains(i))) {
        continue;
      }
      boolean renamed = !former.get(i).equals(now.get(i));
      // A column can be dropped under a view that names it, but never reads it.
      String value = now.get(i).isEmpty() ? "NULL::" + fields.get(i).type() : quote(now.get(i));
      items.add(value + (renamed ? " AS " + quote(former.get(i)) : ""));
      changed.addAll(renamed ? List.of(former.get(i), now.get(i)) : List.of());
    }
    changed.removeIf(String::isEmpty);
    if (starred ? changed.isEmpty() : Collections.disjoint(words, changed)) {
      return null;
    }
    List<String> system = table == null ? List.of() : systemColumns(table, mode, named);
    unhides |= mode.dropsLosers() && !system.isEmpty();
    items.addAll(system);
    return String.join(", ", items);
  }

  /** Of those that are hidden, only the named ones. */
  private List<String> systemColumns(Table table, Mode mode, Set<String> named) {
    return Tables.systemColumns(table, mode, new PastNames(catalog, PastNames.Moment.NOW)).stream()
        .map(column -> PlanText.columnName(table, column))
        .filter(name -> !mode.dropsLosers() || named.contains(name))
        .toList();
  }

  /** CREATE VIEW may have given the columns other names than the query does. */
  private boolean namesItsColumns(QuerySyntax query) {
    return switch (query.body()) {
      case QuerySyntax.Nested nested -> namesItsColumns(nested.query());
      case QuerySyntax.SetOperation operation -> namesItsColumns(operation.inputs().getFirst());
      case QuerySyntax.Values _ -> false;
      case QuerySyntax.Select select -> namesItsColumns(select);
    };
  }

  private boolean namesItsColumns(QuerySyntax.Select select) {
    List<@Nullable String> own = new ArrayList<>();
    for (QuerySyntax.Item item : select.items()) {
      if (item.term() instanceof Term.Star && select.from().size() == 1) {
        own.addAll(columnsOf(select.from().getFirst()));
      } else {
        own.add(item.alias() != null ? item.alias() : plainName(item.term()));
      }
    }
    return own.equals(names(view.fields()));
  }

  /** None unless it is just a table or view. */
  private List<String> columnsOf(QuerySyntax.From from) {
    return switch (from) {
      case QuerySyntax.Aliased aliased when aliased.columns().isEmpty() ->
          columnsOf(aliased.from());
      case QuerySyntax.Named named when !words.contains("with") -> {
        View.Source source = view.reads().get(named.name());
        yield source == null
            ? List.of()
            : source.columns().stream().filter(name -> !name.isEmpty()).toList();
      }
      default -> List.of();
    };
  }

  private static @Nullable String plainName(Term term) {
    return switch (term) {
      case Term.Name name -> name.column();
      case Term.Call call -> call.name();
      default -> null;
    };
  }

  private static List<String> names(List<Field> fields) {
    return fields.stream().map(Field::nameInUse).toList();
  }
}
