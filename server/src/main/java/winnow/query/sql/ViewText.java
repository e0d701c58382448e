package winnow.query.sql;

import static winnow.base.value.Identifiers.quote;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Relations;
import winnow.cluster.ledger.View;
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
  private static final Set<String> SCHEMAS = Set.of(PUBLIC, "raw", "excluded");
  private static final String HIDDEN_COLUMN = "_seq";

  private final Catalog catalog;
  private final View view;

  /** All names and keywords in the text. */
  private final Set<String> words = new HashSet<>();

  /** Whether the text may use columns without naming them. */
  private boolean starred;

  /** Where its last token ends, before any semicolon or comment. */
  private int end;

  private ViewText(Catalog catalog, View view) {
    this.catalog = catalog;
    this.view = view;
    boolean opened = false;
    for (Tokens in = new Tokens(view.sql()); in.peek().sort() != Token.Sort.END; ) {
      Token token = in.take();
      if (token.isName()) {
        words.add(token.text());
      }
      starred |= (token.is("*") && !opened) || token.is("table") || token.is("natural");
      opened = token.is("(");
      end = token.is(";") ? end : token.written().to();
    }
  }

  public static String current(Catalog catalog, View view) {
    return new ViewText(catalog, view).text();
  }

  private String text() {
    QueryParser parser = new QueryParser(new Tokens(view.sql()));
    QuerySyntax query = parser.statement();
    byte[] written = Sql.of(view.sql()).bytes();
    StringBuilder text = new StringBuilder();
    int copied = 0;
    for (Mention mention : parser.mentions()) {
      String other = inPlaceOf(mention);
      if (other != null) {
        text.append(new Sql(written, copied, mention.from())).append(other);
        copied = mention.to();
      }
    }
    text.append(new Sql(written, copied, end));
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

  /** Null if the mention may stay. */
  private @Nullable String inPlaceOf(Mention mention) {
    String schema = mention.schema() == null ? PUBLIC : mention.schema();
    View.Source source = view.reads().get(mention.name());
    if (source == null || !SCHEMAS.contains(schema)) {
      return null;
    }
    // With its schema, the new name cannot be taken for that of a WITH entry.
    String rows = schema + "." + quote(source.name());
    String columns = schema.equals(PUBLIC) ? formerColumns(source) : null;
    if (columns != null) {
      rows = "(SELECT " + columns + " FROM " + rows + ")";
    } else if (source.name().equals(mention.name())) {
      return null;
    }
    String aliased = rows + " AS " + quote(mention.name());
    return switch (mention.form()) {
      case ALIASED -> rows;
      case BARE -> aliased;
      case TABLE -> "SELECT * FROM " + aliased;
    };
  }

  /** A select list of the columns that the view knows, or null if no change can matter to it. */
  private @Nullable String formerColumns(View.Source source) {
    List<String> former = source.columns();
    List<String> now = names(Relations.require(catalog, source.name()));
    List<String> changed = new ArrayList<>(now.subList(former.size(), now.size()));
    List<String> items = new ArrayList<>();
    for (int i = 0; i < former.size(); i++) {
      boolean renamed = !former.get(i).equals(now.get(i));
      items.add(quote(now.get(i)) + (renamed ? " AS " + quote(former.get(i)) : ""));
      changed.addAll(renamed ? List.of(former.get(i), now.get(i)) : List.of());
    }
    if (words.contains(HIDDEN_COLUMN) && catalog.tables().containsKey(source.name())) {
      items.add(HIDDEN_COLUMN);
    }
    boolean matters = starred ? !changed.isEmpty() : !Collections.disjoint(words, changed);
    return matters ? String.join(", ", items) : null;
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
        yield source == null ? List.of() : source.columns();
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
    return fields.stream().map(Field::name).toList();
  }
}
