package winnow.door.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Bytes;
import winnow.base.value.ValueErrors;

/**
 * Reads FIX messages as tag=value, each as one row whose fields are named by their tags. A log's
 * own text between them is passed over. A message's delimiter is whatever follows its BeginString.
 */
public final class FixFields implements MessageDecoder, FieldReader {
  /** How a message begins. */
  public static final Pattern BEGINNING = Pattern.compile("8=FIXT?\\.\\d\\.\\d.{1,7}?9=\\d");

  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final byte[] BEGIN_STRING = "8=FIX".getBytes(UTF_8);
  private static final byte SOH = 1;
  private static final List<byte[]> DELIMITERS =
      Stream.of("\1", "|", "^A", "^", ";", "\\001", "\\x01", "\\u0001", "<SOH>", "␁")
          .map(text -> text.getBytes(UTF_8))
          .toList();

  private static final String SIGN = "(?:\\^A?|[|;␁]|<SOH>|\\\\(?:0|x|u00)01)";

  /**
   * What is left of a message: its end, its very beginning, two fields, or one that stands alone.
   */
  private static final Pattern REMNANT =
      Pattern.compile(
          "\\x01|(?:[|^;>␁]|\\^A|01)10=\\d{3}|(?<!\\w)8=(?:FI?)?\\z"
              + ("|(?<!\\w)\\d{1,5}=.{0,200}?" + SIGN + "\\d{1,5}=")
              + ("|(?:^|" + SIGN + ")\\d{1,5}=.{0,200}?" + SIGN + "\\s*+\\z"));

  private static final int BODY_LENGTH = 9;
  private static final int CHECKSUM = 10;
  private static final int SEQUENCE_NUMBER = 34;
  private static final int CHECKSUM_DIGITS = 3;
  private static final int DATE_DIGITS = 8;
  private static final int MAX_DIGITS = 9;

  /** By tag; null for those that are not wanted. */
  private final @Nullable FieldNode[] fields;

  private final Charset charset;
  private @Nullable InputStream rest;
  private byte[] text = {};
  private int at;
  private int end;
  private long line = 1;
  private int linesCountedTo;
  private byte[] delimiter = {SOH};
  private int sequenceNumber;

  /** Whether the message's data has the log's sign for SOH, and whether that is read as SOH. */
  private boolean dataHasSigns;

  private boolean signsInDataAreSoh;

  /** For messages that are then {@linkplain #open opened}. */
  public FixFields(FieldNode root) {
    this(root, UTF_8);
  }

  /** For a log, in a charset that writes ASCII as ASCII does. */
  public FixFields(InputStream log, Charset charset, FieldNode root) {
    this(root, charset);
    rest = log;
    text = new byte[4 * MAX_MESSAGE_BYTES];
  }

  private FixFields(FieldNode root, Charset charset) {
    this.charset = charset;
    Mapping mapping = root.mapping;
    Mapping.require(
        !mapping.columns().isEmpty() && mapping.rest().isEmpty(),
        "FIX needs a map that gives each column its tag, such as trade_id=17");
    Mapping.require(
        mapping.unknownFields() == Mapping.UnknownFields.SKIP,
        "FIX always skips the tags that no column takes");
    Map<Integer, FieldNode> byTag = new HashMap<>();
    for (FieldPath field : mapping.fields()) {
      if (!field.outside()) {
        String tag = field.toString();
        Mapping.require(
            tag.matches("[1-9]\\d{0,4}"),
            "\"" + tag + "\" is no FIX tag: give its number, such as 17");
        byTag.put(Integer.valueOf(tag), root.child(tag));
      }
    }
    fields = new FieldNode[byTag.keySet().stream().reduce(0, Math::max) + 1];
    byTag.forEach((tag, field) -> fields[tag] = field);
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    text = message;
    at = from;
    end = message.length;
    line = 1;
    linesCountedTo = from;
    return this;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean next(FieldValues into) throws IOException {
    if (!skipToMessage()) {
      return false;
    }
    sequenceNumber = -1;
    int start = at;
    int limit = Math.min(end, at + MAX_MESSAGE_BYTES);
    dataHasSigns = false;
    signsInDataAreSoh = false;
    try {
      readMessage(limit, into);
    } catch (WinnowException misfit) {
      if (!dataHasSigns) {
        throw misfit;
      }
      // Only the lengths and the checksum tell whether the log has replaced SOH in the data too.
      at = start;
      signsInDataAreSoh = true;
      into.clear();
      readMessage(limit, into);
    }
    return true;
  }

  private boolean skipToMessage() throws IOException {
    for (fill(); at < end; fill()) {
      countLines();
      int start = at;
      int limit = Math.min(end, at + MAX_MESSAGE_BYTES);
      boolean suspect = false;
      for (; at < limit && text[at] != '\n' && !isAt(at, BEGIN_STRING); at++) {
        suspect |= text[at] == '=' || text[at] == SOH;
      }
      if (suspect && REMNANT.matcher(new String(text, start, at - start, UTF_8)).find()) {
        throw FieldValues.invalid(
            "this is only a part of a FIX message: " + Bytes.quoted(text, start, at));
      }
      if (isAt(at, BEGIN_STRING)) {
        return true;
      }
      at += at < limit ? 1 : 0;
    }
    return false;
  }

  /** Keeps a line's own text and a whole message in view. */
  private void fill() throws IOException {
    if (rest != null && end - at < 2 * MAX_MESSAGE_BYTES) {
      countLines();
      System.arraycopy(text, at, text, 0, end - at);
      end -= at;
      at = 0;
      linesCountedTo = 0;
      end += rest.readNBytes(text, end, text.length - end);
      rest = end < text.length ? null : rest;
    }
  }

  private void countLines() {
    for (int from = linesCountedTo;
        (from = Bytes.indexOf(text, from, at, (byte) '\n') + 1) <= at; ) {
      line++;
    }
    linesCountedTo = at;
  }

  private void readMessage(int limit, FieldValues into) {
    int start = at;
    readBeginString(limit);
    int delimiters = 1;
    int bodyStart = 0;
    int statedLength = -1;
    int dataTag = 0;
    int dataLength = 0;
    int repeated = 0;
    while (true) {
      int fieldStart = at;
      int tag = readTag(limit);
      if (tag == CHECKSUM) {
        requireChecksum(start, fieldStart, delimiters);
        int length = fieldStart - bodyStart - (delimiters - 2) * (delimiter.length - 1);
        if (statedLength != length) {
          throw bad(
              statedLength < 0
                  ? "has no BodyLength (9)"
                  : "has a body of " + length + " bytes, but says 9=" + statedLength);
        }
        dataHasSigns = false;
        if (repeated != 0 && into.isKept()) {
          throw bad("has tag " + repeated + " more than once, and a column takes one value");
        }
        return;
      }
      if (tag == dataTag) {
        ByteSink data = new ByteSink(0);
        delimiters += readData(tag, dataLength, limit, data);
        repeated = give(tag, data.array(), 0, data.size(), into) ? repeated : tag;
        dataTag = 0;
        continue;
      }
      int valueEnd = delimiterFrom(at, limit);
      dataTag = dataTagAfter(tag);
      if (dataTag != 0) {
        dataLength = number(at, valueEnd);
      } else if (tag == SEQUENCE_NUMBER && sequenceNumber < 0) {
        sequenceNumber = number(at, valueEnd);
      } else if (tag == BODY_LENGTH && delimiters == 1) {
        statedLength = number(at, valueEnd);
        bodyStart = valueEnd + delimiter.length;
        give(8, text, start + 2, fieldStart - delimiter.length, into);
      }
      repeated = give(tag, text, at, valueEnd, into) ? repeated : tag;
      at = valueEnd + delimiter.length;
      delimiters++;
    }
  }

  /** Reads data and the delimiter after it, and returns how many delimiters stood for SOH. */
  private int readData(int tag, int length, int limit, ByteSink data) {
    int delimiters = 1;
    while (data.size() < length && at < limit) {
      boolean sign = delimiter[0] != SOH && isAt(at, delimiter);
      dataHasSigns |= sign;
      if (sign && signsInDataAreSoh) {
        data.put(SOH);
        at += delimiter.length;
        delimiters++;
      } else {
        data.put(text[at++]);
      }
    }
    if (at >= limit) {
      throw cutShort(limit);
    }
    if (length < 0 || !isAt(at, delimiter)) {
      throw bad("has data in tag " + tag + " that does not end where its length says");
    }
    at += delimiter.length;
    return delimiters;
  }

  private void readBeginString(int limit) {
    at += BEGIN_STRING.length;
    while (at < limit && (text[at] == '.' || Character.isLetterOrDigit(text[at]))) {
      at++;
    }
    for (byte[] each : DELIMITERS) {
      if (isAt(at, each)) {
        delimiter = each;
        at += each.length;
        return;
      }
    }
    throw bad("has no delimiter, such as SOH or |, after its BeginString");
  }

  private int readTag(int limit) {
    int from = at;
    int tag = 0;
    for (; at < limit && at - from < MAX_DIGITS && isDigit(text[at]); at++) {
      tag = tag * 10 + text[at] - '0';
    }
    if (at >= limit || text[at] == '\n' || text[at] == '\r') {
      throw cutShort(limit);
    }
    if (tag == 0 || text[at++] != '=') {
      throw bad("has no tag=value at " + Bytes.quoted(text, from, Math.min(limit, from + 20)));
    }
    return tag;
  }

  private int delimiterFrom(int from, int limit) {
    for (int found = from; found < limit; found++) {
      found = Bytes.indexOf(text, found, limit, delimiter[0]);
      if (found < limit && (delimiter[0] == SOH || endsField(found, limit))) {
        return found;
      }
    }
    at = limit;
    throw cutShort(limit);
  }

  /** A log's sign for SOH is text unless a tag follows it. The checksum shows a wrong choice. */
  private boolean endsField(int place, int limit) {
    int tag = place + delimiter.length;
    int after = tag;
    while (after < limit && isDigit(text[after])) {
      after++;
    }
    return isAt(place, delimiter)
        && (after >= limit
            || text[after] == '\n'
            || text[after] == '\r'
            || (after > tag && text[after] == '='));
  }

  /** Returns false if a column has a value of this tag already. */
  private boolean give(int tag, byte[] value, int from, int to, FieldValues into) {
    FieldNode field = tag < fields.length ? fields[tag] : null;
    if (field == null) {
      return true;
    }
    if (from == to) {
      into.putNull(field);
    } else if (charset == UTF_8) {
      into.put(field, value, from, to, FieldValues.Held.FIX);
    } else {
      giveDecoded(field, ByteBuffer.wrap(value, from, to - from), into);
    }
    return field.slots.length == 0 || into.held(field.slots[0]) != FieldValues.Held.REPEATED;
  }

  private void giveDecoded(FieldNode field, ByteBuffer value, FieldValues into) {
    try {
      byte[] utf8 = charset.newDecoder().decode(value).toString().getBytes(UTF_8);
      into.put(field, utf8, 0, utf8.length, FieldValues.Held.FIX);
    } catch (CharacterCodingException foreign) {
      throw new WinnowException(
          ValueErrors.BAD_ENCODING, "tag " + field.path + " is not " + charset + " text");
    }
  }

  /** The sum is that of the message as it was sent, with SOH for each delimiter. */
  private void requireChecksum(int from, int to, int delimiters) {
    int sum =
        (sum(text, from, to) + delimiters * (SOH - sum(delimiter, 0, delimiter.length))) & 0xff;
    int valueEnd = at + CHECKSUM_DIGITS;
    if (valueEnd > end) {
      throw cutShort(end);
    }
    if (number(at, valueEnd) != sum) {
      throw bad(
          "has the checksum %03d, but says 10=%s"
              .formatted(sum, new String(text, at, CHECKSUM_DIGITS, ISO_8859_1)));
    }
    at = valueEnd + (isAt(valueEnd, delimiter) ? delimiter.length : 0);
  }

  private static int sum(byte[] bytes, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += bytes[i];
    }
    return sum;
  }

  /** The tag of the data whose length this one gives, or 0. Such data may hold delimiters. */
  private static int dataTagAfter(int tag) {
    return switch (tag) {
      case 93 -> 89;
      case 90,
          95,
          212,
          348,
          350,
          352,
          354,
          356,
          358,
          360,
          362,
          364,
          445,
          618,
          621,
          1184,
          1277,
          1280,
          1282,
          1397,
          1401,
          1403,
          1468 ->
          tag + 1;
      default -> 0;
    };
  }

  /** A count, or -1 for any other text. */
  private int number(int from, int to) {
    int value = from < to && to - from <= MAX_DIGITS ? 0 : -1;
    for (int i = from; i < to && value >= 0; i++) {
      value = isDigit(text[i]) ? value * 10 + text[i] - '0' : -1;
    }
    return value;
  }

  private boolean isAt(int place, byte[] word) {
    return place + word.length <= end
        && text[place] == word[0]
        && Arrays.equals(text, place, place + word.length, word, 0, word.length);
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private WinnowException cutShort(int limit) {
    return bad(
        at >= limit && limit < end
            ? "is larger than the limit of " + MAX_MESSAGE_BYTES + " bytes"
            : "ends before its checksum");
  }

  private WinnowException bad(String problem) {
    return FieldValues.invalid(
        "the FIX message "
            + (sequenceNumber < 0 ? "" : "with 34=" + sequenceNumber + " ")
            + problem);
  }

  /**
   * Writes 20260131, or 20260131-14:30:00.123, as SQL does. Such a time is in UTC unless an offset
   * follows it.
   *
   * @return false, having written nothing, for any other form
   */
  static boolean restateTime(byte[] value, int from, int to, ByteSink out) {
    int clock = from;
    while (clock < to && isDigit(value[clock])) {
      clock++;
    }
    if (clock - from != DATE_DIGITS || (clock < to && value[clock++] != '-')) {
      return false;
    }
    out.put(value, from, 4);
    out.put('-');
    out.put(value, from + 4, 2);
    out.put('-');
    out.put(value, from + 6, 2);
    if (clock < to) {
      out.put(' ');
      for (; clock < to && (isDigit(value[clock]) || ".,:".indexOf(value[clock]) >= 0); clock++) {
        out.put(value[clock] == ',' ? '.' : value[clock]);
      }
      out.put(value, clock, to - clock);
      if (clock == to) {
        out.put('Z');
      }
    }
    return true;
  }
}
