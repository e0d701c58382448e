package winnow.tools.trailer;

import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.DoubleStream;

/** A column's sum, only near enough to recognise a total, which may itself have been rounded. */
final class RunningSum {
  private static final double RELATIVE_ERROR = 1e-11;
  private static final double MAX_ERROR = 1e-6;
  private static final double HALF_CENT = 0.005;
  private static final int LEAST_ROUNDED = 100;
  private static final int MANY_TERMS = 10;

  /** A sum's size in its terms' finest unit, which is about how many values it could have had. */
  private static final int SOME_STEPS = 100;

  private static final int MANY_STEPS = 1000;

  /** How likely a number is to equal the sum by chance. */
  enum Match {
    NONE,

    /** As 30 after 10 and 20, which ordinary files have. */
    COMMON,

    /** As 60 after 10, 20 and 30. */
    UNUSUAL,

    /** As 350.75 after 100.50 and 250.25. */
    RARE,

    /** After ten or more amounts, if they are varied or all far smaller than it. */
    BEYOND_CHANCE;

    boolean isAtLeast(Match other) {
      return compareTo(other) >= 0;
    }
  }

  /** These make up for rounding, which over millions of terms would hide a total. */
  private final DoubleSummaryStatistics creditTerms = new DoubleSummaryStatistics();

  private final DoubleSummaryStatistics debitTerms = new DoubleSummaryStatistics();

  /** The first few different sizes of the terms. */
  private final Set<Double> sizes = new HashSet<>();

  private double largest;
  private long terms;
  private int finestPlace = Integer.MAX_VALUE;

  void add(SeenValue value) {
    if (value.isAmount()) {
      double size = Math.abs(value.number());
      side(value).accept(size);
      if (!isVaried()) {
        sizes.add(size);
      }
      largest = Math.max(largest, size);
      finestPlace = Math.min(finestPlace, value.place());
      terms++;
    }
  }

  /** Whether none of some later terms adds a size. */
  boolean knowsAll(RunningSum later) {
    return isVaried() || sizes.containsAll(later.sizes);
  }

  /** Adds later terms, all of which it knows. */
  void addAll(RunningSum later) {
    creditTerms.combine(later.creditTerms);
    debitTerms.combine(later.debitTerms);
    largest = Math.max(largest, later.largest);
    finestPlace = Math.min(finestPlace, later.finestPlace);
    terms += later.terms;
  }

  /** The sum of the others, for a value that has been added. */
  RunningSum without(SeenValue value) {
    if (!value.isAmount()) {
      return this;
    }
    RunningSum rest = new RunningSum();
    rest.creditTerms.combine(creditTerms);
    rest.debitTerms.combine(debitTerms);
    rest.side(value).accept(-Math.abs(value.number()));
    rest.sizes.addAll(sizes);
    rest.largest = largest;
    rest.finestPlace = finestPlace;
    rest.terms = terms - 1;
    return rest;
  }

  private DoubleSummaryStatistics side(SeenValue value) {
    return value.number() > 0 ? creditTerms : debitTerms;
  }

  private double credits() {
    return creditTerms.getSum();
  }

  private double debits() {
    return debitTerms.getSum();
  }

  private boolean isVaried() {
    return sizes.size() >= MANY_TERMS;
  }

  Match match(double number) {
    double size = Math.abs(number);
    double steps = size / Math.pow(10, finestPlace);
    boolean precise = terms >= MANY_TERMS && isVaried() && steps > MANY_STEPS;
    boolean towers = terms >= MANY_TERMS && size >= 2 * largest;
    if (!isNear(number, credits() - debits())) {
      // The sum of one side may be the entry that balances it.
      boolean ofOneSide =
          isNear(-number, credits() - debits())
              || isNear(size, credits())
              || isNear(size, debits());
      return precise && towers && !ofOneSide && isControlTotal(number)
          ? Match.BEYOND_CHANCE
          : Match.NONE;
    }
    boolean thirdMultiple = terms == 2 && isNear(size, 1.5 * largest);
    if (terms < 2 || thirdMultiple) {
      return Match.COMMON;
    }
    boolean oneSign = credits() * debits() == 0;
    boolean standsOut = terms > 2 && size >= largest && (size > largest || oneSign);
    if (precise
        || towers
        || (terms >= MANY_TERMS && standsOut && (oneSign || steps > MANY_STEPS))) {
      return Match.BEYOND_CHANCE;
    }
    return steps > (standsOut ? SOME_STEPS : MANY_STEPS)
        ? Match.RARE
        : standsOut ? Match.UNUSUAL : Match.COMMON;
  }

  /** As {@link #match}, also for the entry that balances several amounts, or 0 if they balance. */
  Match matchOfEitherSign(double number) {
    if (number == 0) {
      return isControlTotal(0) ? Match.COMMON : Match.NONE;
    }
    Match match = match(terms > 1 && isNear(-number, credits() - debits()) ? -number : number);
    boolean isATerm = sizes.contains(Math.abs(number));
    return match != Match.NONE && isATerm ? Match.COMMON : match;
  }

  /** Also without signs, of one sign only, or without the decimal mark, as banks write it. */
  boolean isControlTotal(double number) {
    double size = Math.abs(number);
    double credits = credits();
    double debits = debits();
    if (size == 0) {
      return terms > 1 && Math.abs(credits - debits) <= RELATIVE_ERROR * credits;
    }
    return DoubleStream.of(Math.abs(credits - debits), credits + debits, credits, debits)
        .anyMatch(
            sum ->
                isNear(size, sum)
                    || isNear(size / 100, sum)
                    || (finestPlace < 0 && isNear(size * Math.pow(10, finestPlace), sum)));
  }

  private boolean isNear(double number, double sum) {
    double rounding = finestPlace < -2 && Math.abs(sum) >= LEAST_ROUNDED ? HALF_CENT : 0;
    double error = Math.min(RELATIVE_ERROR * (credits() + debits()), MAX_ERROR * Math.abs(number));
    return number != 0 && Math.abs(number - sum) <= rounding + error;
  }
}
