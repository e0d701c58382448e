package winnow.tools.files;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.value.ByteSink;

/** Some rows of a file in COPY's text form, and the line on which each begins in the file. */
public record Piece(ByteSink text, long[] lines) {
  private static final Pattern PLACE =
      Pattern.compile("(?s)(.*) \\(COPY .*?, line (\\d+)(, column .*)?\\)");

  /** COPY's errors count the lines of the piece, and the user those of the file. */
  public String inFileTerms(String message) {
    Matcher place = PLACE.matcher(message);
    if (!place.matches()) {
      return message;
    }
    String column = place.group(3) == null ? "" : place.group(3);
    return "line " + lines[Integer.parseInt(place.group(2)) - 1] + column + ": " + place.group(1);
  }
}
