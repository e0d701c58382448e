package winnow.query.exec.function;

import com.google.common.primitives.Ints;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.base.value.Numerics;
import winnow.base.value.ValueErrors;
import winnow.query.exec.function.TimeParts.Slot;
import winnow.query.exec.function.TimePictures.Item;

/** Reads a text by a template, with PostgreSQL's rules for blanks, separators and widths. */
final class PictureReader {
  private static final List<String> MONTHS =
      Arrays.stream(Month.values()).map(Month::name).toList();
  private static final List<String> DAYS =
      IntStream.range(0, 7).mapToObj(i -> DayOfWeek.SUNDAY.plus(i).name()).toList();
  private static final Set<String> ISO = Identifiers.words("IYYY IYY IY I IW ID IDDD");
  private static final Set<String> GREGORIAN =
      Identifiers.words("YYYY YYY YY Y Y,YYY MONTH MON MM RM DDD DD D WW W");

  private final String text;
  private final TimeParts parts = new TimeParts();
  private int at;

  /** After FX, each character of the template stands for exactly one of the text. */
  private boolean fixed;

  /** How many more characters were passed over since the last field than the template has. */
  private int skipped;

  private PictureReader(String text) {
    this.text = text;
  }

  static TimeParts read(List<Item> items, String text) {
    PictureReader reader = new PictureReader(text);
    for (int i = 0; i < items.size() && reader.at < text.length(); i++) {
      Effort.tick();
      Item item = items.get(i);
      if (!item.keyword().equals("FX") && (i == 0 || !item.keyword().isEmpty())) {
        reader.skipBlanks();
      }
      if (item.keyword().isEmpty()) {
        item.text().codePoints().forEach(c -> reader.literal(item.fill() && isSeparator(c)));
      } else {
        reader.field(
            item,
            i + 1 < items.size()
                && item.fill()
                && !item.isOrdinal()
                && startsWithDigit(items.get(i + 1)));
      }
    }
    return reader.parts;
  }

  private static boolean startsWithDigit(Item item) {
    return item.isNumber() || (!item.text().isEmpty() && isDigit(item.text().charAt(0)));
  }

  private void literal(boolean separator) {
    if (!fixed && (separator ? !isSeparator(peek()) : skipped > 0)) {
      skipped--;
    } else {
      advance();
    }
  }

  /** A field is {@code packed} if digits follow it at once, and then has its full width. */
  private void field(Item item, boolean packed) {
    String key = item.keyword();
    if (ISO.contains(key) || GREGORIAN.contains(key)) {
      parts.useWeeks(ISO.contains(key));
    }
    int start = at;
    IntUnaryOperator digits = width -> number(item, packed ? width : 0);
    switch (key) {
      case "FX" -> fixed = true;
      case "HH24" -> parts.set(Slot.HOUR, digits.applyAsInt(2), item);
      case "HH", "HH12" -> {
        parts.set(Slot.HOUR, digits.applyAsInt(2), item);
        parts.set(Slot.HALF_DAYS, 1, item);
      }
      case "AM", "PM", "A.M.", "P.M." -> {
        parts.set(
            Slot.AFTERNOON,
            word(item, key.length() == 2 ? List.of("AM", "PM") : List.of("A.M.", "P.M."), 4),
            item);
        parts.set(Slot.HALF_DAYS, 1, item);
      }
      case "AD", "BC", "A.D.", "B.C." ->
          parts.set(
              Slot.BC,
              word(item, key.length() == 2 ? List.of("AD", "BC") : List.of("A.D.", "B.C."), 4),
              item);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        int value = digits.applyAsInt(TimePictures.fractionDigits(key));
        boolean millis = key.equals("MS");
        int missing = Math.max(0, (millis ? 3 : 6) - (at - start));
        parts.set(millis ? Slot.MS : Slot.US, value * (int) Numerics.powerOfTen(missing), item);
        parts.roundTo(key.startsWith("FF") ? TimePictures.fractionDigits(key) : 6);
      }
      case "TZH" -> {
        boolean signed = peek() == '+' || peek() == '-' || peek() == ' ';
        // A minus may have been taken for a separator.
        boolean west =
            signed ? text.charAt(at++) == '-' : skipped > 0 && text.charAt(at - 1) == '-';
        parts.sign(west ? -1 : 1);
        parts.set(Slot.TZH, digits.applyAsInt(2), item);
      }
      case "MONTH", "MON" ->
          parts.set(Slot.MM, 1 + word(item, MONTHS, key.equals("MON") ? 3 : 9), item);
      case "RM" ->
          parts.set(Slot.MM, 12 - word(item, TimePictures.ROMAN_MONTHS.reversed(), 4), item);
      case "DAY", "DY" -> parts.set(Slot.D, 1 + word(item, DAYS, key.equals("DY") ? 3 : 9), item);
      case "ID" -> parts.set(Slot.D, Math.min(7, digits.applyAsInt(1)) % 7 + 1, item);
      case "IDDD" -> parts.set(Slot.DDD, digits.applyAsInt(3), item);
      case "IW" -> parts.set(Slot.WW, digits.applyAsInt(2), item);
      case "SSSSS" -> parts.set(Slot.SSSS, digits.applyAsInt(5), item);
      case "Y,YYY" -> {
        int thousands = number(item, 0);
        word(item, List.of(","), 1);
        parts.setYear(thousands * 1000L + number(item, 3), 4, item);
      }
      case "YYYY", "IYYY", "YYY", "IYY", "YY", "IY", "Y", "I" -> {
        int year = digits.applyAsInt(key.length());
        parts.setYear(
            key.length() < 4 && at - start < 4 ? nearestYear(year) : year, key.length(), item);
      }
      case "TZ", "OF" -> throw FunctionErrors.unsupported("reading the pattern " + key);
      default ->
          parts.set(
              Slot.valueOf(key), digits.applyAsInt(key.equals("TZM") ? 2 : key.length()), item);
    }
    if (item.isOrdinal()) {
      advance();
      advance();
    }
    skipped = 0;
    skipBlanks();
  }

  /** The year with these last digits that is nearest to 2020. */
  private static int nearestYear(int year) {
    return year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000);
  }

  /** A number of exactly this many characters, or with a width of 0, of as many as there are. */
  private int number(Item item, int width) {
    while (Character.isWhitespace(peek())) {
      at++;
    }
    int start = at;
    at += peek() == '+' || peek() == '-' ? 1 : 0;
    int first = at;
    while (isDigit(peek()) && (width == 0 || at - start < width)) {
      at++;
    }
    if (at == first || at - start < width) {
      throw badValue(start, item);
    }
    Integer value = Ints.tryParse(text.substring(first, at));
    if (value == null) {
      throw FunctionErrors.timeRange("value for \"" + item.text() + "\"");
    }
    return text.charAt(start) == '-' ? -value : value;
  }

  /** The place of the first of these words that comes next, each cut to some letters. */
  private int word(Item item, List<String> words, int letters) {
    for (int i = 0; i < words.size(); i++) {
      int length = Math.min(letters, words.get(i).length());
      if (text.regionMatches(true, at, words.get(i), 0, length)) {
        at += length;
        return i;
      }
    }
    throw badValue(at, item);
  }

  private void skipBlanks() {
    for (; !fixed && Character.isWhitespace(peek()); at++) {
      skipped++;
    }
  }

  private void advance() {
    at += at < text.length() ? Character.charCount(text.codePointAt(at)) : 0;
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : 0;
  }

  private static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isSeparator(int c) {
    return c > 0 && c < 0x7f && !Character.isLetterOrDigit(c);
  }

  private WinnowException badValue(int from, Item item) {
    return new WinnowException(
        ValueErrors.BAD_DATETIME,
        "invalid value \"%s\" for \"%s\"".formatted(text.substring(from), item.text()));
  }
}
