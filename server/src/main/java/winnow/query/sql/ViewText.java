package winnow.query.sql;

import java.util.Set;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.View;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Tokens;

/** Shows a view's query with the names that its tables have now. */
public final class ViewText {
  private static final Set<String> SCHEMAS = Set.of("public", "raw", "excluded");

  private ViewText() {}

  public static String current(View view) {
    QueryParser parser = new QueryParser(new Tokens(view.sql()));
    parser.statement();
    byte[] written = Sql.of(view.sql()).bytes();
    StringBuilder text = new StringBuilder();
    int copied = 0;
    for (QueryParser.Mention mention : parser.mentions()) {
      String name = mention.name().text();
      View.Source source = view.reads().get(name);
      if (source != null
          && !source.name().equals(name)
          && (mention.schema() == null || SCHEMAS.contains(mention.schema()))) {
        text.append(new Sql(written, copied, mention.name().written().from()))
            .append(Identifiers.quote(source.name()));
        text.append(mention.needsAlias() ? " AS " + Identifiers.quote(name) : "");
        copied = mention.name().written().to();
      }
    }
    return text.append(new Sql(written, copied, written.length)).toString();
  }
}
