package winnow.door.session;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.door.session.setting.AsOf;
import winnow.door.session.syntax.Statement;

/** Finds the past watermark that EXPIRE BEFORE names. */
public final class ExpiryCutOff {
  private static final String NAME = "the cut-off";

  private ExpiryCutOff() {}

  public static long of(Sessions node, Session session, Statement.Expire statement) {
    LedgerState state = session.transaction().catchUp();
    String canonical = AsOf.canonical(statement.before(), session.variables().zone());
    AsOf point = canonical == null ? null : AsOf.of(canonical);
    if (point instanceof AsOf.Time(long millis) && statement.quoted()) {
      ReadPoint.awaitTime(node, state, millis, NAME);
      return node.stamps().watermarkReachedBy(node.ledger().state().timeline(), millis);
    }
    // In quotes, 20260101 may as well be meant as a date.
    if (!(point instanceof AsOf.Watermark(long seq)) || statement.quoted()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "invalid cut-off \"" + statement.before() + "\"",
          "Give a watermark without quotes, or a time such as '2027-01-05 17:00+00'.");
    }
    if (seq > state.order().numbered() && seq > ReadPoint.numbered(node)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "%s is %d, which is in the future: the watermark is only %d"
              .formatted(NAME, seq, state.watermark()),
          "Use a value that watermark() has returned.");
    }
    return seq < state.timeline().firstSeq() ? 0 : ReadPoint.at(node, state, seq).watermark();
  }
}
