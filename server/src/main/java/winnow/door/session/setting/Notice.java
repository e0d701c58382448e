package winnow.door.session.setting;

import winnow.base.row.SqlState;

/** Something a client should know that is no error. */
public record Notice(String severity, SqlState state, String message) {
  public static Notice note(String message) {
    return new Notice("NOTICE", new SqlState("00000"), message);
  }

  public static Notice warning(String code, String message) {
    return new Notice("WARNING", new SqlState(code), message);
  }
}
