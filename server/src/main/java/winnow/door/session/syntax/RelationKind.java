package winnow.door.session.syntax;

import java.util.Locale;
import winnow.cluster.ledger.catalog.View;

/** What a statement takes a name to stand for. */
public enum RelationKind {
  TABLE,
  VIEW,
  MATERIALIZED_VIEW;

  public static RelationKind of(View view) {
    return view.materialized() ? MATERIALIZED_VIEW : VIEW;
  }

  /** As in a statement's tag. */
  public String keywords() {
    return name().replace('_', ' ');
  }

  /** As in a message. */
  public String words() {
    return keywords().toLowerCase(Locale.ROOT);
  }
}
