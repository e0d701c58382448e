package winnow.query.sql.syntax;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.sql.syntax.Term.Call;
import winnow.query.sql.syntax.Term.Edge;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.query.sql.syntax.Token.Sort;

/** Reads function calls, their windows, and the forms that SQL spells with keywords. */
final class CallParser {
  private static final Set<String> WITHOUT_PARENTHESES =
      Identifiers.words(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user user""");
  private static final Set<String> TYPES_WITH_MODIFIERS =
      Identifiers.words(
          "bit char character dec decimal float interval nchar numeric time timestamp timestamptz varchar");

  private static final List<String> INTERVAL_PARTS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
  private static final Set<String> FRAME_UNITS = Identifiers.words("rows range groups");
  private static final Set<String> FUNCTION_SCHEMAS =
      Identifiers.words("pg_catalog information_schema");

  private final Tokens in;
  private final TermParser terms;

  CallParser(Tokens in, TermParser terms) {
    this.in = in;
    this.terms = terms;
  }

  /** Reads the form that starts with this word, or returns null if it is an ordinary name. */
  @Nullable Term special(Token first) {
    if (first.sort() != Sort.WORD) {
      return null;
    }
    String word = first.text();
    Token second = in.peek(1);
    if (WITHOUT_PARENTHESES.contains(word) && !second.is("(")) {
      return Call.of(in.take().text());
    }
    if (word.equals("n") && second.sort() == Sort.STRING) {
      in.take();
      return new Term.Cast(new Term.Text(in.take().text()), TypeName.of("bpchar"));
    }
    if (startsTypedString(word, second)) {
      return typedString();
    }
    if (!second.is("(")) {
      return null;
    }
    if (word.startsWith("xml")) {
      throw Tokens.unsupported("the function " + word);
    }
    return switch (word) {
      case "current_timestamp", "localtimestamp", "current_time", "localtime" -> {
        in.take();
        String type = word.replaceFirst("current_(.*)", "$1tz").replace("local", "");
        yield new Term.Cast(Call.of(word), new TypeName(type, TypeParser.modifiers(in), false));
      }
      case "cast", "extract", "position", "trim", "substring", "overlay", "row" -> {
        in.take();
        yield in.inParentheses(() -> keywordArguments(word));
      }
      default -> null;
    };
  }

  private boolean startsTypedString(String word, Token second) {
    return (second.sort() == Sort.STRING && in.seesName())
        || (second.is("(")
            && in.peek(2).sort() == Sort.NUMBER
            && TYPES_WITH_MODIFIERS.contains(word))
        || (word.equals("national") && (second.is("character") || second.is("char")))
        || in.sees("double", "precision")
        || (second.is("varying") && TYPES_WITH_MODIFIERS.contains(word))
        || ((second.is("with") || second.is("without")) && in.peek(2).is("time"));
  }

  private Term typedString() {
    TypeName type = TypeParser.element(in, true);
    String text = in.expect(Sort.STRING).text();
    Token unit = in.peek();
    if (TypeParser.seesQualifier(type, in)) {
      in.take();
      boolean whole = text.matches(unit.is("second") ? "[-+]?\\d+(\\.\\d+)?" : "[-+]?\\d+");
      if (!whole || in.sees("to")) {
        throw Tokens.unsupported("an interval qualifier other than one unit after a whole number");
      }
      text += " " + unit.text();
    }
    return new Term.Cast(new Term.Text(text), type);
  }

  private Term keywordArguments(String word) {
    return switch (word) {
      case "cast" -> {
        Term operand = terms.term();
        in.expect("as");
        yield new Term.Cast(operand, TypeParser.type(in));
      }
      case "extract" -> {
        String field = in.peek().sort() == Sort.STRING ? in.take().text() : in.name();
        in.expect("from");
        yield Call.of(word, new Term.Text(field), terms.term());
      }
      case "position" -> {
        Term sought = terms.operand();
        in.expect("in");
        yield Call.of(word, terms.operand(), sought);
      }
      case "trim" -> trim();
      case "row" -> new Term.Row(terms.terms());
      default -> slice(word);
    };
  }

  private Term trim() {
    String name = in.accept("leading") ? "ltrim" : in.accept("trailing") ? "rtrim" : "btrim";
    if (name.equals("btrim")) {
      in.accept("both");
    }
    List<Term> arguments = new ArrayList<>(in.sees("from") ? List.of() : terms.terms());
    if (in.accept("from")) {
      arguments.addAll(0, terms.terms());
    }
    return Call.of(name, arguments);
  }

  /** SUBSTRING and OVERLAY. */
  private Term slice(String name) {

    List<Term> arguments = new ArrayList<>(terms.terms());
    if (in.accept("placing")) {
      arguments.add(terms.term());
    }
    Term length = in.accept("for") ? terms.term() : null;
    if (in.accept("from")) {
      arguments.add(terms.term());
      length = length == null && in.accept("for") ? terms.term() : length;
    } else if (length != null) {
      arguments.add(new Term.Numeral("1"));
    }
    if (length != null) {
      arguments.add(length);
    }
    return Call.of(name, arguments);
  }

  /** Reads from the opening parenthesis on. */
  Call call(List<String> name) {
    if (name.size() > 1 && !FUNCTION_SCHEMAS.contains(name.get(name.size() - 2))) {
      throw new WinnowException(
          SqlState.UNDEFINED_FUNCTION, "function " + String.join(".", name) + " does not exist");
    }
    in.expect("(");
    boolean distinct = !in.accept("all") && in.accept("distinct");
    List<Term> arguments;
    if (!distinct && in.accept("*")) {
      arguments = List.of(new Term.Star(List.of()));
    } else if (name.getLast().equals("make_interval")
        && (in.peek(1).is("=>") || in.peek(1).is(":"))) {
      arguments = intervalParts();
    } else {
      arguments = !distinct && in.sees(")") ? List.of() : terms.terms();
    }
    List<Term.Ordering> order = terms.orderBy();
    in.expect(")");
    boolean withinGroup = order.isEmpty() && in.accept("within", "group");
    if (withinGroup) {
      order = in.inParentheses(terms::orderBy);
    }
    Term filter = null;
    if (in.accept("filter", "(", "where")) {
      filter = terms.term();
      in.expect(")");
    }
    Term.Window over = null;
    if (in.accept("over")) {
      over = in.sees("(") ? window() : new Term.Window(in.name(), List.of(), List.of(), null);
    }
    return new Call(name.getLast(), arguments, distinct, order, withinGroup, filter, over);
  }

  /** The named arguments of make_interval, in their places. */
  private List<Term> intervalParts() {
    List<Term> parts =
        new ArrayList<>(Collections.nCopies(INTERVAL_PARTS.size(), new Term.Numeral("0")));
    Set<String> seen = new HashSet<>();
    do {
      if (!INTERVAL_PARTS.contains(in.peek().text()) || !seen.add(in.peek().text())) {
        throw in.unexpected();
      }
      int place = INTERVAL_PARTS.indexOf(in.take().text());
      in.require(in.accept("=>") || in.accept(":", "="));
      parts.set(place, terms.term());
    } while (in.accept(","));
    return parts;
  }

  Term.Window window() {
    in.expect("(");
    String base = in.seesName() && !in.sees("partition") && !seesFrame() ? in.name() : null;
    List<Term> partition = in.accept("partition", "by") ? terms.terms() : List.of();
    List<Term.Ordering> order = terms.orderBy();
    Term.Frame frame = seesFrame() ? frame() : null;
    in.expect(")");
    return new Term.Window(base, partition, order, frame);
  }

  private boolean seesFrame() {
    return in.peek().sort() == Sort.WORD && FRAME_UNITS.contains(in.peek().text());
  }

  private Term.Frame frame() {
    String unit = in.take().text();
    boolean between = in.accept("between");
    Edge start = edge();
    Edge end = new Edge(0, null);
    if (between) {
      in.expect("and");
      end = edge();
    }

    if (start.direction() > end.direction()
        || start.equals(new Edge(1, null))
        || end.equals(new Edge(-1, null))) {
      throw new WinnowException(SqlState.BAD_WINDOW, "a window frame cannot end before it starts");
    }
    return new Term.Frame(unit, start, end, exclusion());
  }

  private String exclusion() {
    if (!in.accept("exclude") || in.accept("no", "others")) {
      return "no_others";
    } else if (in.sees("group") || in.sees("ties")) {
      return in.take().text();
    }
    in.expect("current", "row");
    return "current_row";
  }

  private Edge edge() {
    if (in.accept("current", "row")) {
      return new Edge(0, null);
    }
    Term offset = in.accept("unbounded") ? null : terms.term();
    if (in.accept("preceding")) {
      return new Edge(-1, offset);
    }
    in.expect("following");
    return new Edge(1, offset);
  }
}
