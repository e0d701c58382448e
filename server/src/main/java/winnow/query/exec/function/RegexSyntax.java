package winnow.query.exec.function;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.WinnowException;

/** Translates PostgreSQL's regular expressions to Java's. */
final class RegexSyntax {
  private static final List<String> CLASSES =
      List.of(
          "Alnum", "Alpha", "Blank", "Cntrl", "Digit", "Graph", "Lower", "Print", "Punct", "Space",
          "Upper", "XDigit");

  private static final int MAX_REPEATS = 255;

  /**
   * Stands before whatever can match without reading. It matches always, and to do so asks for the
   * text's length.
   */
  private static final String CHECKPOINT = "(?=)";

  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9}),?(\\d{0,9})}");
  private static final Pattern NO_OPERAND =
      Pattern.compile("^|(?<=(?<!\\\\)(?:[(|*+?]|\\(\\?[:=!]|[\\d,]}))");
  private static final Pattern HEX_CODE = Pattern.compile("\\\\x(\\p{XDigit}+)");
  private static final Pattern LONG_NUMBER = Pattern.compile("\\\\([1-9]\\d+)");
  private static final Pattern GROUP = Pattern.compile("(?<!\\\\)\\((?!\\?)");

  private RegexSyntax() {}

  /** If not, PostgreSQL reads it as octal, and Java as a back reference and then digits. */
  private static boolean namesGroup(String number, String regex, int end) {
    return number.length() == 2
        && Integer.parseInt(number) <= GROUP.matcher(regex).region(0, end).results().count();
  }

  static String translate(String regex) {
    StringBuilder out = new StringBuilder();
    for (int at = 0; at < regex.length(); at++) {
      char unit = regex.charAt(at);
      Matcher code = HEX_CODE.matcher(regex).region(at, regex.length());
      if (code.lookingAt()) {
        out.append("\\x{").append(code.group(1)).append('}');
        at = code.end() - 1;
      } else if (code.usePattern(LONG_NUMBER).lookingAt()
          && !namesGroup(code.group(1), regex, at)) {
        throw FunctionErrors.unsupported("an octal escape without a leading zero");
      } else if (unit == '\\' && at + 1 < regex.length()) {
        char escaped = regex.charAt(++at);
        boolean mayBeEmpty = "AZyYmM".indexOf(escaped) >= 0 || Character.isDigit(escaped);
        out.append(mayBeEmpty ? CHECKPOINT : "").append(escape(escaped));
      } else if (regex.startsWith("(?i)", at)) {
        out.append("(?i)");
        at += "?i)".length();
      } else if (unit == ')' || unit == '^') {
        out.append(CHECKPOINT).append(unit);
      } else if (unit == '[') {
        at = bracket(regex, at, out);
      } else if (unit == '$') {
        out.append(CHECKPOINT).append("\\z");
      } else if (unit == '{'
          && (at + 1 == regex.length() || !Character.isDigit(regex.charAt(at + 1)))) {
        out.append("\\{");
      } else if (unit == '{') {
        at = bound(regex, at, out);
      } else if (regex.startsWith("(?", at)
          && !regex.substring(at + 2).matches("(?s)([:=!]|<[=!]|i\\)).*")) {
        throw FunctionErrors.unsupported("that embedded option of a regular expression");
      } else {
        out.append(unit);
      }
    }
    return out.toString();
  }

  /** Copies a quantifier in braces, and returns where it ends. Java would repeat even nothing. */
  private static int bound(String regex, int start, StringBuilder out) {
    Matcher bound = BOUND.matcher(regex).region(start, regex.length());
    if (!bound.lookingAt()
        || Math.max(Integer.parseInt(bound.group(1)), Integer.parseInt("0" + bound.group(2)))
            > MAX_REPEATS) {
      throw invalid("invalid repetition count(s)");
    }
    if (NO_OPERAND
        .matcher(regex)
        .region(start, start)
        .useTransparentBounds(true)
        .useAnchoringBounds(false)
        .matches()) {
      throw invalid("quantifier operand invalid");
    }
    out.append(bound.group());
    return bound.end() - 1;
  }

  private static String escape(char unit) {
    return switch (unit) {
      case 'y' -> "\\b";
      case 'Y' -> "\\B";
      case 'm' -> "\\b(?=\\w)";
      case 'M' -> "\\b(?<=\\w)";
      case 'Z' -> "\\z";
      case 'b' -> "\\x08";
      case 'B' -> "\\\\";
      case 'v' -> "\\x0B";
      default -> {
        if (Character.isLetter(unit) && "AadDefnrsStuwWx".indexOf(unit) < 0) {
          throw invalid("invalid escape \\ sequence");
        }
        yield "\\" + unit;
      }
    };
  }

  /** Translates a bracket expression, and returns where it ends. */
  static int bracket(String regex, int start, StringBuilder out) {
    int first = regex.startsWith("[^", start) ? start + 2 : start + 1;
    out.append(regex, start, first);
    for (int at = first; at < regex.length(); at++) {
      char unit = regex.charAt(at);
      if (unit == ']' && at > first) {
        out.append(unit);
        return at;
      } else if (regex.startsWith("[.", at) || regex.startsWith("[=", at)) {
        throw FunctionErrors.unsupported(
            "a collating element or an equivalence class in a regular expression");
      } else if (regex.startsWith("[:", at) && regex.indexOf(":]", at + 2) > 0) {
        String name = regex.substring(at + 2, regex.indexOf(":]", at + 2));
        out.append("\\p{")
            .append(
                CLASSES.stream()
                    .filter(name::equalsIgnoreCase)
                    .findAny()
                    .orElseThrow(() -> invalid("invalid character class")))
            .append('}');
        at += name.length() + 3;
      } else if (unit == '\\' && at + 1 < regex.length()) {
        out.append(escape(regex.charAt(++at)));
      } else {
        out.append("[]&".indexOf(unit) >= 0 ? "\\" : "").append(unit);
      }
    }
    throw invalid("brackets [] not balanced");
  }

  static String fromSimilar(String pattern, String escape) {
    StringBuilder out = new StringBuilder();
    boolean inBracket = false;
    for (int at = 0; at < pattern.length(); at++) {
      char unit = pattern.charAt(at);
      if (escape.indexOf(unit) >= 0 && at + 1 < pattern.length()) {
        out.append('\\').append(pattern.charAt(++at));
      } else if (inBracket || unit == '[') {
        out.append(unit == '\\' ? "\\" : "").append(unit);
        inBracket = unit != ']';
      } else {
        out.append(
            unit == '%'
                ? ".*"
                : unit == '_' ? "." : (".^$\\".indexOf(unit) >= 0 ? "\\" : "") + unit);
      }
    }
    return out.toString();
  }

  static WinnowException invalid(String reason) {
    return FunctionErrors.coded("2201B", "invalid regular expression: " + reason);
  }
}
