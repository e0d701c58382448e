package winnow.base.wire.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A schema, or a part of one. Each package has a file, {@code winnow/schema/PACKAGE.schema}. */
public final class Sections {
  /** The file formats belong to no package. */
  public static final String FORMATS_FILE = "stored.schema";

  private static final Map<String, Sections> BY_FILE = new ConcurrentHashMap<>();

  private final Map<String, Section> byHeading = new LinkedHashMap<>();

  /** Sections with the same heading become one. */
  public Sections(Collection<Section> sections) {
    for (Section section : sections) {
      byHeading.merge(section.sort() + section.name(), section, Sections::join);
    }
  }

  /** What the schema has on this class. */
  public static Section on(Section.Sort sort, Class<?> type) {
    return in(fileOf(type)).get(sort, TypeName.ofClass(type));
  }

  /** What it has on the versions of a file format. */
  public static Section onFormat(String name) {
    return in(FORMATS_FILE).get(Section.Sort.STORED, name);
  }

  private static Sections in(String file) {
    return BY_FILE.computeIfAbsent(file, _ -> load("/winnow/schema/" + file));
  }

  public static String fileOf(Class<?> type) {
    return TypeName.shortened(type.getPackageName()) + ".schema";
  }

  /** Empty if there is no such resource, as for the records of tests. */
  public static Sections load(String resource) {
    try (InputStream in = Sections.class.getResourceAsStream(resource)) {
      return new Sections(Section.parse(in == null ? "" : new String(in.readAllBytes(), UTF_8)));
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  public boolean has(Section.Sort sort, String name) {
    return byHeading.containsKey(sort + name);
  }

  /** One that is missing has no lines. */
  public Section get(Section.Sort sort, String name) {
    return byHeading.getOrDefault(sort + name, new Section(sort, name, List.of()));
  }

  public Collection<Section> all() {
    return byHeading.values();
  }

  private static Section join(Section first, Section second) {
    return new Section(
        first.sort(),
        first.name(),
        Stream.concat(first.lines().stream(), second.lines().stream()).toList());
  }
}
