package winnow.door.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.door.message.Mapping;

/**
 * What a request's first line asks for.
 *
 * @param route the method, a space and the decoded path
 * @param parameters options of COPY and of a mapping, and settings as for SET
 */
record Url(String route, Map<String, List<String>> parameters) {
  private static final Set<String> COPY_OPTIONS =
      Set.of(
          "delimiter",
          "null",
          "header",
          "quote",
          "quoting",
          "escape",
          "force_null",
          "force_not_null",
          BodyRows.ALL_ROWS);

  /** In a list whose plus signs are zero bytes: one after a value, or alone before it. */
  private static final Pattern PLUS_AT_AN_EDGE =
      Pattern.compile("\\x00(?:,|\\z)|[^\\x00\\s]=\\x00");

  static Url of(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      throw Exchange.badRequest("the request is malformed, or its headers are too long");
    }
    try {
      // Netty gives a character for each byte, and curl sends a query's bytes without escapes.
      String text = new String(request.uri().getBytes(ISO_8859_1), UTF_8);
      if (QueryStringDecoder.decodeComponent(text).contains(UTF_8.newDecoder().replacement())) {
        throw Exchange.badRequest("the URL is not in UTF-8");
      }
      refuseLostPlus(text);
      QueryStringDecoder url = new QueryStringDecoder(text);
      return new Url(request.method() + " " + url.path(), url.parameters());
    } catch (IllegalArgumentException malformed) {
      throw Exchange.badRequest("the URL is malformed");
    }
  }

  /** A plus stands for a space, and those around a value of {@code where} are trimmed. */
  private static void refuseLostPlus(String text) {
    QueryStringDecoder marked = new QueryStringDecoder(text.replace("+", "%00"));
    for (String list : marked.parameters().getOrDefault("where", List.of())) {
      if (PLUS_AT_AN_EDGE.matcher(list.replaceAll("\"[^\"]*+\"", "_")).find()) {
        throw Exchange.badRequest(
            "a + beside a value of where stands for a space. Write %2B for a plus, or leave it out");
      }
    }
  }

  Map<String, List<String>> copyOptions() {
    Map<String, List<String>> options = new HashMap<>(parameters);
    options.keySet().retainAll(COPY_OPTIONS);
    return options;
  }

  /** A list such as the map may come in several parts. */
  Map<String, String> mappingOptions() {
    return Maps.transformValues(
        Maps.filterKeys(parameters, Mapping.OPTIONS::contains), parts -> String.join(",", parts));
  }

  /** The settings: every parameter if {@code all}, else those that are no options for rows. */
  Map<String, String> settings(boolean all) {
    Map<String, String> settings = new HashMap<>();
    parameters.forEach((name, values) -> settings.put(name, values.getLast()));
    settings.forEach(Url::refuseWestwardZone);
    if (!all) {
      settings.keySet().removeAll(COPY_OPTIONS);
      settings.keySet().removeAll(Mapping.OPTIONS);
    }
    return settings;
  }

  private static void refuseWestwardZone(String name, String value) {
    if (name.equalsIgnoreCase("timezone") && Times.countsWestward(value)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "TimeZone takes a name such as Asia/Kolkata, or hours east of Greenwich such as 5.5",
          "SQL would read " + value + " with the opposite sign.");
    }
  }
}
