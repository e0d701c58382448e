package winnow.query.read;

import winnow.base.host.Message;

/** Tells a holder that a read has ended. If it is lost, the holder's turn ends a little later. */
record Cancel(long read) implements Message {
  /** That of the request, which it must not overtake. */
  @Override
  public Lane lane() {
    return Lane.BULK;
  }
}
