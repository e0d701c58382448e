package winnow.door.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.session.syntax.Statement;

/**
 * A prepared INSERT ... VALUES, whose table may get other columns. A text is then read by the new
 * column's type. A binary value keeps the type that the client was told.
 */
final class PreparedValues {
  private final Sessions node;
  private final Session session;
  private final Statement.Insert insert;
  private final List<@Nullable Type> declared;
  private final ValuesInsert described;
  private ValuesInsert retyped;
  private List<@Nullable Type> fixedInRetyped;

  PreparedValues(
      Sessions node, Session session, Statement.Insert insert, List<@Nullable Type> declared) {
    this.node = node;
    this.session = session;
    this.insert = insert;
    this.declared = declared;
    described = new ValuesInsert(node, session, insert, declared);
    retyped = described;
    fixedInRetyped = declared;
  }

  List<Type> parameters() {
    return described.parameters();
  }

  ValuesInsert typedFor(List<Argument> arguments) {
    Table table = session.table(insert.table());
    if (described.isFor(table)) {
      return described;
    }
    List<@Nullable Type> fixed = new ArrayList<>();
    for (int at = 0; at < Math.min(parameters().size(), arguments.size()); at++) {
      Type stated = at < declared.size() ? declared.get(at) : null;
      fixed.add(stated == null && arguments.get(at).binary() ? fixedForBinary(at) : stated);
    }
    if (!retyped.isFor(table) || !fixed.equals(fixedInRetyped)) {
      retyped = new ValuesInsert(node, session, insert, fixed);
      fixedInRetyped = fixed;
    }
    for (int at = 0; at < fixed.size(); at++) {
      if (arguments.get(at).binary()
          && retyped.parameters().get(at).kind() != parameters().get(at).kind()) {
        throw new WinnowException(
            SqlState.NOT_SUPPORTED,
            SessionQuery.RESULT_CHANGED,
            "The columns of its table have changed. Prepare the statement again.");
      }
    }
    return retyped;
  }

  /** Null if a driver may have dropped digits, a time of day or an offset to fit the old type. */
  private @Nullable Type fixedForBinary(int at) {
    Type type = parameters().get(at);
    Kind kind = type.kind();
    return kind.isFloat() || kind == Kind.DATE || kind == Kind.TIMESTAMP ? null : type;
  }
}
