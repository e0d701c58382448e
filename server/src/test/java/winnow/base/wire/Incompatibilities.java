package winnow.base.wire;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import winnow.base.wire.old.Positional;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Section.Line;
import winnow.base.wire.schema.Section.Sort;
import winnow.base.wire.schema.Sections;
import winnow.base.wire.schema.TypeName;

/**
 * Finds what one schema lets a node write, and another would misread. It follows numbers from the
 * formats and messages, so classes may have other names in each.
 */
final class Incompatibilities {
  private final Sections writer;
  private final Sections reader;
  private final boolean knowsNulls;
  private final Set<List<Object>> compared = new HashSet<>();
  private final List<String> found = new ArrayList<>();

  /** What the reader has added must wait for a level above this. */
  private int writersLevel;

  /**
   * Of two schemas.
   *
   * @param knowsNulls whether both say which fields may be null
   */
  Incompatibilities(Sections writer, Sections reader, boolean knowsNulls) {
    this.writer = writer;
    this.reader = reader;
    this.knowsNulls = knowsNulls;
  }

  /** Also finds what the later schema would let a node write while that release still runs. */
  static List<String> since(Sections released, int level, Sections later) {
    Incompatibilities search = new Incompatibilities(released, later, true);
    search.writersLevel = level;
    List<Line> messages =
        released.all().stream()
            .filter(each -> each.sort() == Sort.MESSAGE)
            .flatMap(each -> each.lines().stream())
            .toList();
    for (Section section : later.all()) {
      if (section.sort() == Sort.MESSAGE) {
        search.compareLevels(new Section(Sort.MESSAGE, "", messages), section);
      } else if (section.sort() == Sort.STORED) {
        search.compareLevels(released.get(Sort.STORED, section.name()), section);
      }
    }
    return search.within(released.all());
  }

  private void compareLevels(Section from, Section to) {
    for (Line line : to.lines()) {
      if (from.line(line.number()) == null
          && line.since() <= writersLevel
          && !line.isRetired()
          && !to.isHint(line.number())) {
        found.add(
            "number %d of %s is new, so it needs a level above %d"
                .formatted(line.number(), to.name(), writersLevel));
      }
    }
  }

  /** Within the formats and messages among these sections of the writer's. */
  List<String> within(Collection<Section> sections) {
    for (Section section : sections) {
      for (Line line : section.lines()) {
        if (section.sort() == Sort.STORED) {
          compareFormat(section.name(), line);
        } else if (section.sort() == Sort.MESSAGE) {
          compareMessage(line);
        }
      }
    }
    return found;
  }

  private void compareFormat(String name, Line written) {
    reader.get(Sort.STORED, name).lines().stream()
        .filter(
            read ->
                read.number() == written.number()
                    || (read.number() > written.number() && !Positional.has(name, read.number())))
        .min(Comparator.comparingInt(Line::number))
        .ifPresentOrElse(
            read -> compare(name, written.name(), read.name()),
            () -> found.add("nothing reads version " + written.number() + " of " + name));
  }

  private void compareMessage(Line written) {
    for (Section section : reader.all()) {
      Line read = section.sort() == Sort.MESSAGE ? section.line(written.number()) : null;
      if (read != null) {
        compare(read.name(), written.name(), read.name());
        compare("the answer to " + read.name(), written.type(), read.type());
        return;
      }
    }
    found.add("message " + written.name() + " is gone");
  }

  private void compare(String place, String written, String read) {
    compare(place, TypeName.parse(written.replace("?", "")), TypeName.parse(read.replace("?", "")));
  }

  private void compare(String place, TypeName written, TypeName read) {
    String from = written.name();
    String to = read.name();
    if (from.equals(Positional.SECOND_FORM)) {
      compareForm(
          to, new Line(2, written.arguments().getFirst().name(), "", "", Section.FIRST_LEVEL));
    } else if (writer.has(Sort.FORMS, from) || reader.has(Sort.FORMS, to)) {
      compareLevels(forms(writer, from), forms(reader, to));
      forms(writer, from).lines().stream()
          .filter(form -> !form.isRetired())
          .forEach(form -> compareForm(to, form));
    } else {
      comparePlain(place, written, read);
    }
  }

  private void compareForm(String type, Line written) {
    Line read = forms(reader, type).line(written.number());
    if (read == null || read.isRetired()) {
      found.add("form " + written.number() + " of " + type + " is gone");
    } else {
      comparePlain(type, TypeName.parse(written.name()), TypeName.parse(read.name()));
    }
  }

  private static Section forms(Sections schema, String type) {
    return schema.has(Sort.FORMS, type)
        ? schema.get(Sort.FORMS, type)
        : new Section(Sort.FORMS, type, List.of(new Line(1, type, "", "", Section.FIRST_LEVEL)));
  }

  private void comparePlain(String place, TypeName written, TypeName read) {
    for (Sort sort : List.of(Sort.RECORD, Sort.CHOICE, Sort.ENUM)) {
      if (writer.has(sort, written.name())) {
        if (!reader.has(sort, read.name())) {
          found.add(place + " is no longer a " + sort + " like " + written.name());
        } else if (compared.add(List.of(written, read))) {
          compareLines(writer.get(sort, written.name()), reader.get(sort, read.name()));
        }
        return;
      }
    }
    if (!written.name().equals(read.name())) {
      found.add(place + " had type " + written.name() + ", and has " + read.name());
      return;
    }
    for (int i = 0; i < written.arguments().size(); i++) {
      compare(place, written.arguments().get(i), read.arguments().get(i));
    }
  }

  private void compareLines(Section from, Section to) {
    compareLevels(from, to);
    for (Line written : from.lines()) {
      Line read = to.line(written.number());
      String place = "number " + written.number() + " of " + to.name();
      String name = simple(written.name());
      if (read == null || (read.isRetired() && !written.isRetired() && to.sort() != Sort.RECORD)) {
        found.add(place + ", " + name + ", is gone");
      } else if (writersLevel > 0 && read.since() > writersLevel) {
        found.add(place + ", " + name + ", was released, so it must wait for no later level");
      } else if (!read.isRetired()) {
        compareLine(place, to.sort(), written, read);
      }
    }
    for (Line read : to.lines()) {
      if (to.sort() == Sort.RECORD
          && from.line(read.number()) == null
          && !(read.isRetired() || mayBeNull(read) || hasZero(read))) {
        found.add(
            "new field "
                + read.name()
                + " of "
                + to.name()
                + " must be a primitive, a collection or @Nullable");
      }
    }
  }

  private static boolean renames(Line later, Line earlier) {
    return List.of(later.was().split(" ")).contains(simple(earlier.name()));
  }

  private void compareLine(String place, Sort sort, Line written, Line read) {
    String name = simple(written.name());
    if (!simple(read.name()).equals(name) && !renames(read, written) && !renames(written, read)) {
      found.add(
          "%s was %s: if it is only renamed, end its line with 'was %2$s'".formatted(place, name));
    } else if (sort == Sort.CHOICE) {
      compare(place, written.name(), read.name());
    } else if (sort == Sort.RECORD) {
      compare(place, written.type(), read.type());
      boolean losesNull = knowsNulls && mayBeNull(written) && !mayBeNull(read);
      if (losesNull || hasZero(written) != hasZero(read)) {
        found.add(place + " reads differently if it is absent");
      }
    }
  }

  private static boolean mayBeNull(Line field) {
    return field.type().endsWith("?");
  }

  private static boolean hasZero(Line field) {
    return field.type().matches("boolean|byte|int|long|double|(List|Map)<.*>");
  }

  private static String simple(String name) {
    return name.replaceFirst(".*[.$]", "");
  }
}
