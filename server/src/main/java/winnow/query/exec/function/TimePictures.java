package winnow.query.exec.function;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.value.Numerics;
import winnow.base.value.Times;

/** to_char, to_date and to_timestamp, with PostgreSQL's template patterns in English. */
final class TimePictures {
  private static final long SECOND = Times.MICROS_PER_SECOND;
  private static final long ITEM_BYTES = 80;
  private static final String NUMBERS =
      "HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|YYYY|YYY|YY|Y,YYY|Y|IYYY|IYY|IY|IDDD|ID|IW|I|MM|DDD|DD|WW|W|CC|J|Q";
  private static final String WORDS =
      "MONTH|MON|DAY|DY|AM|PM|A\\.M\\.|P\\.M\\.|BC|AD|B\\.C\\.|A\\.D\\.|TZH|TZM|TZ|OF|RM|FX";
  private static final String KEYWORDS = NUMBERS + "|" + WORDS + "|D";

  /** A quoted text, or a keyword with its prefix and suffix, or any other character. */
  private static final Pattern ITEM =
      Pattern.compile(
          "\"((?:\\\\.|[^\"])*)\"?|(FM|fm|TM|tm)?(Month|Mon|Day|Dy|%s|%s)(TH|th|SP)?|\\\\?(\")|(.)"
              .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT)),
          Pattern.DOTALL);

  private static final Pattern NUMBER = Pattern.compile(NUMBERS + "|D|TZM");
  static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  private String picture = "";
  private List<Item> items = List.of();

  /** Literal text has an empty keyword, and is {@code fill} unless it was quoted. */
  record Item(String keyword, String text, boolean fill, String suffix) {
    boolean isNumber() {
      return NUMBER.matcher(keyword).matches();
    }

    boolean isOrdinal() {
      return suffix.equalsIgnoreCase("th");
    }
  }

  private TimePictures() {}

  static void define(Library library) {
    for (Kind kind : List.of(Kind.TIMESTAMP, Kind.TIMESTAMPTZ)) {
      define(
          library,
          "to_char(%s,text) text".formatted(kind),
          (items, row) ->
              format(items, row.word(0), kind == Kind.TIMESTAMPTZ ? row.context().zone() : null));
    }
    define(
        library,
        "to_date(text,text) date",
        (items, row) -> PictureReader.read(items, row.text(0)).day());
    define(
        library,
        "to_timestamp(text,text) timestamptz",
        (items, row) -> PictureReader.read(items, row.text(0)).instant(row.context().zone()));
  }

  static void define(
      Library library, String signature, BiFunction<List<Item>, Row, @Nullable Object> function) {
    library.factory(
        signature,
        (call, context) -> {
          TimePictures cache = new TimePictures();
          return Row.kernel(
              call, context, true, row -> function.apply(cache.items(row.text(1)), row));
        });
  }

  private List<Item> items(String text) {
    if (!text.equals(picture)) {
      Effort.allocating(ITEM_BYTES * text.length());
      items =
          ITEM.matcher(text)
              .results()
              .peek(_ -> Effort.tick())
              .map(
                  item ->
                      item.group(3) != null
                          ? new Item(
                              item.group(3).toUpperCase(Locale.ROOT),
                              item.group(3),
                              item.group(2) == null,
                              Objects.toString(item.group(4), ""))
                          : new Item(
                              "",
                              item.group(1) != null
                                  ? item.group(1).replaceAll("\\\\(.)", "$1")
                                  : Objects.toString(item.group(5), item.group()),
                              item.group(1) == null,
                              ""))
              .toList();
      picture = text;
    }
    return items;
  }

  private static @Nullable String format(List<Item> items, long time, @Nullable ZoneId zone) {
    if (Times.isInfinite(time) || items.isEmpty()) {
      return null;
    }
    long local = zone == null ? time : CallContext.toLocal(time, zone);
    StringBuilder out = new StringBuilder();
    for (Item item : items) {
      Effort.tick();
      out.append(
          item.keyword.isEmpty()
              ? item.text
              : field(item, local, (local - time) / SECOND / 60, zone));
    }
    return out.toString();
  }

  private static String field(Item item, long local, long offsetMinutes, @Nullable ZoneId zone) {
    LocalDate date = TimeArithmetic.dateOf(local);
    long micros = Math.floorMod(local, Times.MICROS_PER_DAY);
    long hour = micros / SECOND / 3600;
    long year = Math.abs(TimeFields.ofDay(TimeFields.Unit.YEAR, date.toEpochDay()));
    String key = item.keyword;
    String sign = offsetMinutes < 0 ? "-" : "+";
    return switch (key) {
      case "HH24" -> number(item, hour, 2);
      case "HH", "HH12" -> number(item, (hour + 11) % 12 + 1, 2);
      case "MI" -> number(item, micros / SECOND / 60 % 60, 2);
      case "SS" -> number(item, micros / SECOND % 60, 2);
      case "SSSS", "SSSSS" -> number(item, micros / SECOND, 1);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          number(
              new Item(key, item.text, true, item.suffix),
              micros % SECOND / Numerics.powerOfTen(6 - fractionDigits(key)),
              fractionDigits(key));
      case "YYYY" -> number(item, year, 4);
      case "YYY", "YY", "Y" -> number(item, year % Numerics.powerOfTen(key.length()), key.length());
      case "IYYY", "IYY", "IY", "I" ->
          number(
              item,
              Math.abs(TimeFields.ofDay(TimeFields.Unit.ISOYEAR, date.toEpochDay()))
                  % Numerics.powerOfTen(key.length() == 4 ? 9 : key.length()),
              key.length());
      case "MM" -> number(item, date.getMonthValue(), 2);
      case "DD" -> number(item, date.getDayOfMonth(), 2);
      case "DDD" -> number(item, date.getDayOfYear(), 3);
      case "D" -> number(item, date.getDayOfWeek().getValue() % 7 + 1L, 1);
      case "ID" -> number(item, date.getDayOfWeek().getValue(), 1);
      case "IW" -> number(item, date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
      case "WW" -> number(item, (date.getDayOfYear() + 6) / 7, 2);
      case "W" -> number(item, (date.getDayOfMonth() + 6) / 7, 1);
      case "Q" -> number(item, (date.getMonthValue() + 2) / 3, 1);
      case "J" -> number(item, date.toEpochDay() + TimeFields.JULIAN_EPOCH, 1);
      case "MONTH" -> word(item, date.getMonth().name(), 9);
      case "MON" -> word(item, date.getMonth().name().substring(0, 3), 3);
      case "DAY" -> word(item, date.getDayOfWeek().name(), 9);
      case "DY" -> word(item, date.getDayOfWeek().name().substring(0, 3), 3);
      case "AM", "PM" -> word(item, hour < 12 ? "AM" : "PM", 0);
      case "A.M.", "P.M." -> word(item, hour < 12 ? "A.M." : "P.M.", 0);
      case "AD", "BC" -> word(item, date.getYear() > 0 ? "AD" : "BC", 0);
      case "A.D.", "B.C." -> word(item, date.getYear() > 0 ? "A.D." : "B.C.", 0);
      case "RM" -> word(item, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
      case "IDDD" ->
          number(
              item,
              (date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) * 7L
                  + date.getDayOfWeek().getValue(),
              3);
      case "CC" -> (date.getYear() > 0 ? "" : "-") + number(item, (year + 99) / 100, 2);
      case "Y,YYY" ->
          year / 1000 + "," + number(new Item(key, item.text, true, item.suffix), year % 1000, 3);
      case "FX" -> "";
      case "TZH" -> sign + padded(Math.abs(offsetMinutes) / 60, 2);
      case "TZM" -> padded(Math.abs(offsetMinutes) % 60, 2);
      case "OF" ->
          sign
              + padded(Math.abs(offsetMinutes) / 60, item.fill ? 2 : 1)
              + (offsetMinutes % 60 == 0 ? "" : ":" + padded(Math.abs(offsetMinutes) % 60, 2));
      case "TZ" -> {
        if (zone != null && !zone.equals(ZoneOffset.UTC)) {
          throw FunctionErrors.unsupported("the pattern TZ outside UTC");
        }
        yield zone == null ? "" : word(item, "UTC", 0);
      }
      default -> throw FunctionErrors.unsupported("the to_char pattern " + key);
    };
  }

  static int fractionDigits(String keyword) {
    return keyword.equals("MS") ? 3 : keyword.equals("US") ? 6 : keyword.charAt(2) - '0';
  }

  private static String padded(long value, int digits) {
    String text = Long.toString(value);
    return "0".repeat(Math.max(0, digits - text.length())) + text;
  }

  private static String number(Item item, long value, int digits) {
    String text = padded(value, item.fill ? digits : 1);
    if (!item.isOrdinal()) {
      return text;
    }
    String ending =
        value % 100 / 10 == 1 || value % 10 > 3
            ? "th"
            : List.of("th", "st", "nd", "rd").get((int) (value % 10));
    return text + (item.suffix.equals("TH") ? ending.toUpperCase(Locale.ROOT) : ending);
  }

  /** An upper-case word, in the case in which its keyword was written. */
  private static String word(Item item, String word, int width) {
    int capitals =
        item.text.equals(item.keyword)
            ? word.length()
            : Character.isUpperCase(item.text.charAt(0)) ? 1 : 0;
    return word.substring(0, capitals)
        + word.substring(capitals).toLowerCase(Locale.ROOT)
        + " ".repeat(item.fill ? Math.max(0, width - word.length()) : 0);
  }
}
