package winnow.sql.syntax;

/**
 * One word or sign of a statement.
 *
 * @param text a word in lower case, or what a quoted name or a string stands for
 * @param start where it starts in the statement, and {@code end} where it ends
 */
public record Token(Token.Sort sort, String text, int start, int end) {
  /** What a token is. */
  public enum Sort {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Whether this is the given unquoted word, operator or punctuation. */
  public boolean is(String wanted) {
    return (sort == Sort.WORD || sort == Sort.OPERATOR || sort == Sort.PUNCTUATION)
        && text.equals(wanted);
  }

  public boolean isName() {
    return sort == Sort.WORD || sort == Sort.QUOTED_NAME;
  }
}
