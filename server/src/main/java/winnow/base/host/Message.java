package winnow.base.host;

/** A record sent to another node. Its components are whatever {@code wire.Codec} can write. */
public interface Message {
  /** Each lane has its own connection, so that big messages never delay urgent ones. */
  enum Lane {
    /** Small and urgent. */
    CONTROL,
    /** Rows and keys on their way in. */
    INGEST,
    /** Queries and repair. */
    BULK
  }

  default Lane lane() {
    return Lane.CONTROL;
  }
}
