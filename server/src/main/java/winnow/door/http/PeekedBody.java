package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import winnow.door.copy.ByteSource;

/** A body whose beginning has been read ahead, so that its header can show the delimiter. */
final class PeekedBody implements ByteSource {
  private static final String DELIMITERS = ",;|\t";

  private final ByteSource rest;
  private final byte[] beginning = new byte[1 << 10];
  private int start;
  private int end;
  private boolean ended;

  PeekedBody(ByteSource body) {
    rest = body;
    while (!ended && end < beginning.length) {
      int count = body.read(beginning, end, beginning.length - end);
      ended = count < 0;
      end += Math.max(0, count);
    }
  }

  /** The one delimiter that the first line has outside columns' names, or else the usual one. */
  String delimiter(String usual, Iterable<String> columns) {
    String header = new String(beginning, 0, end, UTF_8).lines().findFirst().orElse("");
    for (String column : columns) {
      header = header.replace(column, "");
    }
    int[] found = header.chars().filter(c -> DELIMITERS.indexOf(c) >= 0).distinct().toArray();
    return found.length == 1 ? Character.toString(found[0]) : usual;
  }

  @Override
  public int read(byte[] into, int from, int length) {
    if (start == end) {
      return ended ? -1 : rest.read(into, from, length);
    }
    int count = Math.min(length, end - start);
    System.arraycopy(beginning, start, into, from, count);
    start += count;
    return count;
  }
}
