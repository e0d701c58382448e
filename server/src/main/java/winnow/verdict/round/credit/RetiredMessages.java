package winnow.verdict.round.credit;

import winnow.base.host.Message;
import winnow.base.host.Request;

/** What nodes of 0.6.0 send in order to acknowledge rows sooner. They do without any response. */
final class RetiredMessages {
  record JudgedUpTo(long seq) implements Message {}

  record AskCached() implements Request<Boolean> {}

  private RetiredMessages() {}
}
