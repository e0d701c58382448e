package winnow.query.sql.syntax;

/**
 * One word or sign of a statement.
 *
 * @param text a word in lower case, or what a quoted name or a string stands for
 * @param written its stretch of the statement
 */
public record Token(Token.Sort sort, String text, Sql written) {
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
