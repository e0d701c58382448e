package winnow.door.session.backend;

/** Where a session stands between its statements. */
public enum TransactionStatus {
  IDLE,
  IN_TRANSACTION,
  FAILED
}
