package winnow.lab.storm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes queries by the choices in {@code queries.txt}. */
final class Grammar {
  private static final Pattern HOLE = Pattern.compile("<([a-z]+)(?:\\*(\\d+))?>");

  /** From this depth on, each choice takes its first alternative, which has no holes. */
  private static final int MAX_DEPTH = 4;

  private final Map<String, List<String>> choices = new HashMap<>();

  Grammar() throws IOException {
    List<String> alternatives = new ArrayList<>();
    for (String line :
        Resources.readLines(Resources.getResource(Grammar.class, "queries.txt"), UTF_8)) {
      if (line.startsWith(":")) {
        alternatives = new ArrayList<>();
        choices.put(line.substring(1), alternatives);
      } else if (!line.isBlank() && !line.startsWith("#")) {
        alternatives.add(line);
      }
    }
  }

  String query(RandomGenerator random) {
    return choose("query", 0, random);
  }

  private String choose(String name, int depth, RandomGenerator random) {
    List<String> alternatives = requireNonNull(choices.get(name), name);
    String chosen = alternatives.get(depth < MAX_DEPTH ? random.nextInt(alternatives.size()) : 0);
    return HOLE.matcher(chosen)
        .replaceAll(
            hole -> {
              int most = hole.group(2) == null ? 1 : Integer.parseInt(hole.group(2));
              String inner = hole.group(1);
              return Matcher.quoteReplacement(
                  Stream.generate(() -> choose(inner, depth + 1, random))
                      .limit(1 + random.nextInt(most))
                      .collect(Collectors.joining(", ")));
            });
  }
}
