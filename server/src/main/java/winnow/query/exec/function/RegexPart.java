package winnow.query.exec.function;

import java.util.List;

/**
 * A piece of a regular expression, divided only as far as is needed to tell what its groups
 * capture.
 *
 * @param source matches what the piece does, and any text in place of a back reference
 */
record RegexPart(String source, Traits traits, Shape shape) {
  sealed interface Shape {}

  /** It captures nothing. */
  record Plain() implements Shape {}

  record Group(int number, RegexPart content) implements Shape {}

  record BackReference(int number) implements Shape {}

  record Sequence(RegexPart first, RegexPart rest) implements Shape {}

  record Choice(List<RegexPart> branches) implements Shape {}

  /** {@code most} is {@link #UNBOUNDED} or a count. */
  record Repeat(RegexPart each, int least, int most) implements Shape {}

  static final int UNBOUNDED = Integer.MAX_VALUE;

  /**
   * What a piece passes on to those around it.
   *
   * @param preference 1 if it takes the longest text that it can, -1 the shortest, 0 if it has no
   *     say
   * @param mixed whether its own pieces have both preferences
   */
  record Traits(int preference, boolean mixed, boolean captures, boolean refersBack) {
    static final Traits NONE = preferring(0);

    static Traits preferring(int preference) {
      return new Traits(preference, false, false, false);
    }

    /** The first that has a preference decides. */
    Traits and(Traits next) {
      return new Traits(
          preference != 0 ? preference : next.preference,
          mixed || next.mixed || preference * next.preference < 0,
          captures || next.captures,
          refersBack || next.refersBack);
    }

    boolean isPlain() {
      return !mixed && !captures && !refersBack;
    }
  }

  static RegexPart plain(String source, Traits traits) {
    return new RegexPart(source, traits, new Plain());
  }

  RegexPart then(RegexPart rest) {
    if (source.isEmpty() || rest.source.isEmpty()) {
      return source.isEmpty() ? rest : this;
    }
    return new RegexPart(source + rest.source, traits.and(rest.traits), new Sequence(this, rest));
  }

  String repeated(int least, int most) {
    return "(?:" + source + "){" + least + "," + (most == UNBOUNDED ? "" : most) + "}";
  }
}
