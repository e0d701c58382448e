package winnow.base.wire;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;

/** The texts of a schema's files, by their names. */
record SchemaFiles(Map<String, String> texts) {
  private static final String HEADER =
      "# Kept up to date by scripts/schema.sh. See docs/formats.md.\n";

  /** A class has moved if its name is the same without one of these. */
  private static final List<String> PLACES = List.of(".*\\.", ".*[.$]");

  static SchemaFiles read(Path folder) throws IOException {
    Map<String, String> texts = new TreeMap<>();
    try (Stream<Path> files = Files.exists(folder) ? Files.list(folder) : Stream.empty()) {
      for (Path file : files.toList()) {
        texts.put(file.getFileName().toString(), Files.readString(file));
      }
    }
    return new SchemaFiles(texts);
  }

  void write(Path folder) throws IOException {
    for (String gone : Sets.difference(read(folder).texts.keySet(), texts.keySet())) {
      Files.delete(folder.resolve(gone));
    }
    for (var file : texts.entrySet()) {
      Files.writeString(folder.resolve(file.getKey()), file.getValue());
    }
  }

  Sections whole() {
    return parse(String.join("", texts.values()));
  }

  static Sections parse(String text) {
    return new Sections(Section.parse(text));
  }

  /**
   * These files as the classes need them. A class that has moved keeps its numbers, and what is new
   * gets this level.
   */
  SchemaFiles updated(Collection<Class<?>> classes, int level) {
    Set<String> before = classNames(whole());
    Set<String> after = classNames(new SchemaOfCode(classes, whole(), level).whole());
    Set<String> gone = Sets.difference(before, after);
    String text = String.join("", texts.values());
    for (String place : PLACES) {
      for (String name : gone) {
        List<String> moved = alike(Sets.difference(after, before), name, place);
        if (moved.size() == 1 && alike(gone, name, place).size() == 1) {
          text =
              text.replaceAll(
                  "(?<![\\w.])" + Pattern.quote(name) + "(?![\\w$])",
                  Matcher.quoteReplacement(moved.getFirst()));
        }
      }
    }
    var sections = new SchemaOfCode(classes, parse(text), level).byFile();
    return new SchemaFiles(new TreeMap<>(Maps.transformValues(sections, SchemaFiles::print)));
  }

  private static Set<String> classNames(Sections schema) {
    return schema.all().stream()
        .filter(section -> section.sort() != Section.Sort.STORED)
        .map(Section::name)
        .collect(Collectors.toSet());
  }

  private static List<String> alike(Set<String> names, String name, String place) {
    String rest = name.replaceFirst(place, "");
    return names.stream().filter(each -> each.replaceFirst(place, "").equals(rest)).toList();
  }

  private static String print(List<Section> sections) {
    return new Sections(sections)
        .all().stream()
            .sorted(Comparator.comparing(Section::name).thenComparing(Section::sort))
            .map(SchemaFiles::print)
            .collect(Collectors.joining("", HEADER, ""));
  }

  private static String print(Section section) {
    String heading = section.sort().name().toLowerCase(Locale.ROOT) + " " + section.name();
    StringBuilder text = new StringBuilder("\n" + heading + "\n");
    for (Section.Line line : section.lines()) {
      text.append(("  " + line.number() + " " + line.name() + " " + line.type()).stripTrailing());
      text.append(line.since() > Section.FIRST_LEVEL ? " since " + line.since() : "");
      text.append(line.was().isEmpty() ? "\n" : " was " + line.was() + "\n");
    }
    return text.toString();
  }
}
