package winnow.query.exec.function;

import static java.util.stream.Collectors.joining;
import static winnow.query.exec.function.RegexPart.UNBOUNDED;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.WinnowException;
import winnow.query.exec.function.RegexPart.Traits;

/** Divides a well-formed regular expression into the pieces that PostgreSQL matches one by one. */
final class RegexParts {
  /** Each piece is compiled apart, and together they may have the square of the whole's length. */
  private static final int MAX_CHARACTERS = 512 << 10;

  static final String IGNORE_CASE = "(?i)";

  private static final Pattern OPENING = Pattern.compile("\\((\\?(:|<?[=!]))?");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\([1-9]\\d?)");
  private static final Pattern ONE_CHARACTER =
      Pattern.compile("(?s)\\\\(x\\p{XDigit}+|u\\p{XDigit}{4}|0[0-7]{0,2}|.)|.");
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:([*+?])|\\{(\\d+)(,(\\d*))?})(\\?)?");

  private static final Pattern ANCHOR = Pattern.compile("[$^]|\\\\[AZyYmM]");

  /** In {@link #certain}, that some text has been matched. Groups are numbered from 1. */
  private static final int TEXT = 0;

  private final String regex;

  /** The groups that have captured, whichever way leads here. */
  private BitSet certain = new BitSet();

  /** The groups that a later round may pass by. Java then keeps their old text. */
  private final BitSet inLoops = new BitSet();

  private final BitSet neverEmpty = new BitSet();
  private final BitSet inEmptyRounds = new BitSet();
  private final BitSet referredToUnsure = new BitSet();
  private final BitSet referredTo = new BitSet();
  private int references;
  private int constraints;
  private boolean unrolled;
  private int at;
  private int groups;
  private int lookingAround;
  private long characters;
  private boolean straight = true;
  private boolean endAnchorLast;
  private final RegexPart whole;

  RegexParts(String regex) {
    this.regex = regex;
    this.whole = choice();
    if (referredTo.intersects(inEmptyRounds)
        || referredToUnsure.intersects(inLoops)
        || (unrolled && references > 0)) {
      throw doubtfulReference();
    }
  }

  /** Java and PostgreSQL differ over empty rounds, and over groups that have captured nothing. */
  static WinnowException doubtfulReference() {
    return FunctionErrors.unsupported("this use of a back reference in a regular expression");
  }

  /**
   * Whether only the source of {@link #whole} is right in Java, and the expression's own is not.
   */
  boolean isUnrolled() {
    return unrolled;
  }

  RegexPart whole() {
    return whole;
  }

  /**
   * Whether it is a row of characters, each perhaps repeated greedily. The first match that Java
   * finds is then the longest, in each of its groups too.
   */
  boolean isStraight() {
    return straight;
  }

  /** Whether every match ends where the text does. */
  boolean endsWithText() {
    return endAnchorLast && !(whole.shape() instanceof RegexPart.Choice);
  }

  int groups() {
    return groups;
  }

  private RegexPart choice() {
    BitSet before = (BitSet) certain.clone();
    List<RegexPart> branches = new ArrayList<>(List.of(branch()));
    while (regex.startsWith("|", at)) {
      at++;
      BitSet inOthers = certain;
      certain = (BitSet) before.clone();
      branches.add(branch());
      certain.and(inOthers);
    }
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    straight = false;
    Traits traits =
        branches.stream().map(RegexPart::traits).reduce(Traits.preferring(1), Traits::and);
    String source = branches.stream().map(RegexPart::source).collect(joining("|", "(?:", ")"));
    return counted(new RegexPart(source, traits, new RegexPart.Choice(branches)));
  }

  /** A run of atoms that capture nothing and agree in their preference is one piece. */
  private RegexPart branch() {
    StringBuilder run = new StringBuilder();
    Traits traits = Traits.NONE;
    while (at < regex.length() && "|)".indexOf(regex.charAt(at)) < 0) {
      RegexPart atom = piece();
      if (!traits.and(atom.traits()).isPlain()) {
        count(regex.length() - at);
        return RegexPart.plain(run.toString(), traits).then(atom.then(branch()));
      }
      run.append(atom.source());
      traits = traits.and(atom.traits());
    }
    return RegexPart.plain(run.toString(), traits);
  }

  private RegexPart atom() {
    int start = at;
    if (regex.startsWith(IGNORE_CASE, at)) {
      at += IGNORE_CASE.length();
      return RegexPart.plain("", Traits.NONE);
    }
    Matcher token = next(OPENING);
    if (token.lookingAt()) {
      at = token.end();
      return parenthesized(token.group());
    }
    if (token.usePattern(BACK_REFERENCE).lookingAt()) {
      at = token.end();
      return backReference(Integer.parseInt(token.group(1)));
    }
    if (regex.charAt(at) == '[') {
      at = RegexSyntax.bracket(regex, at, new StringBuilder()) + 1;
    } else if (token.usePattern(ONE_CHARACTER).lookingAt()) {
      at = token.end();
    }
    // Without its parentheses, a code such as \x4 could run on into the next atom.
    String source = regex.substring(start, at);
    boolean anchor = ANCHOR.matcher(source).matches();
    constraints += anchor ? 1 : 0;
    endAnchorLast = at == regex.length() && (source.equals("$") || source.equals("\\Z"));
    certain.set(TEXT, !anchor);
    return RegexPart.plain(
        source.startsWith("\\x") || source.equals("{") ? "(?:" + source + ")" : source,
        Traits.NONE);
  }

  private RegexPart backReference(int number) {
    straight = false;
    references++;
    referredTo.set(number);
    certain.set(TEXT, certain.get(number) && neverEmpty.get(number));
    if (!certain.get(number)) {
      referredToUnsure.set(number);
      if (next(QUANTIFIER).lookingAt()) {
        throw doubtfulReference();
      }
    }
    return new RegexPart(
        "(?:.*)", new Traits(0, false, false, true), new RegexPart.BackReference(number));
  }

  /** Parentheses inside a look ahead or behind capture nothing. */
  private RegexPart parenthesized(String opening) {
    boolean looks = opening.endsWith("=") || opening.endsWith("!");
    int number = opening.equals("(") && lookingAround == 0 ? ++groups : 0;
    straight &= !looks;
    lookingAround += looks ? 1 : 0;
    RegexPart content = choice();
    lookingAround -= looks ? 1 : 0;
    at++;
    if (looks) {
      constraints++;
      certain.clear(TEXT);
      return RegexPart.plain(opening + content.source() + ")", Traits.NONE);
    }
    if (number > 0) {
      certain.set(number);
      neverEmpty.set(number, certain.get(TEXT));
    }
    String source = "(?:" + content.source() + ")";
    return counted(
        number == 0
            ? new RegexPart(source, content.traits(), content.shape())
            : new RegexPart(
                source,
                content.traits().and(new Traits(0, false, true, false)),
                new RegexPart.Group(number, content)));
  }

  /** An atom, and its quantifier if it has one. */
  private RegexPart piece() {
    BitSet before = (BitSet) certain.clone();
    int firstGroup = groups + 1;
    int constraintsBefore = constraints;
    boolean grouped = regex.charAt(at) == '(';
    certain.clear(TEXT);
    RegexPart atom = atom();
    boolean emptyRounds = grouped && !certain.get(TEXT);
    certain.or(before);
    Matcher quantifier = next(QUANTIFIER);
    if (!quantifier.lookingAt()) {
      return atom;
    }
    at = quantifier.end();
    straight &= quantifier.group(5) == null && regex.charAt(quantifier.start() - 1) != ')';
    String sign = quantifier.group(1);
    boolean fixed = sign == null && quantifier.group(3) == null;
    int least = sign == null ? Integer.parseInt(quantifier.group(2)) : sign.equals("+") ? 1 : 0;
    String bound = sign == null ? quantifier.group(fixed ? 2 : 4) : sign.equals("?") ? "1" : "";
    int most = bound.isEmpty() ? UNBOUNDED : Integer.parseInt(bound);
    certain = least == 0 ? before : certain;
    if (most > 1) {
      inLoops.set(firstGroup + (atom.shape() instanceof RegexPart.Group ? 1 : 0), groups + 1);
    }
    if (emptyRounds) {
      inEmptyRounds.set(firstGroup, groups + 1);
      if (atom.traits().refersBack()) {
        throw doubtfulReference();
      }
    }
    if (most == 0) {
      return RegexPart.plain("", Traits.NONE);
    }
    Traits own = atom.traits();
    Traits traits = Traits.preferring(fixed ? 0 : quantifier.group(5) == null ? 1 : -1).and(own);
    boolean unroll = emptyRounds && constraints > constraintsBefore && least > 1;
    String source = unroll ? unrolled(atom, least, most) : atom.source() + quantifier.group();
    if (!own.captures() && !own.refersBack()) {
      return RegexPart.plain(source, traits);
    }
    if (least == 0 || own.refersBack()) {
      return counted(new RegexPart(source, traits, new RegexPart.Repeat(atom, least, most)));
    }
    // Only the last round captures.
    int fewer = most == UNBOUNDED ? most : most - 1;
    RegexPart earlier =
        RegexPart.plain(
            unroll ? unrolled(atom, least - 1, fewer) : atom.repeated(least - 1, fewer),
            Traits.preferring(traits.preference()));
    return counted(new RegexPart(source, traits, new RegexPart.Sequence(earlier, atom)));
  }

  /**
   * Writes out the rounds that must be. Java ends a repetition at its first empty round, which
   * loses matches if a round can be empty only in some places.
   */
  private String unrolled(RegexPart atom, int least, int most) {
    unrolled = true;
    count(least * atom.source().length());
    return atom.source().repeat(least) + atom.repeated(0, most == UNBOUNDED ? most : most - least);
  }

  private Matcher next(Pattern token) {
    return token.matcher(regex).region(at, regex.length());
  }

  private RegexPart counted(RegexPart part) {
    count(part.traits().isPlain() ? 0 : part.source().length());
    return part;
  }

  private void count(int more) {
    characters += more;
    if (characters > MAX_CHARACTERS) {
      throw RegexSyntax.invalid("regular expression is too complex");
    }
  }
}
