package winnow.base.wire;

import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.base.net.Handlers;
import winnow.base.wire.old.Positional;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Section.Line;
import winnow.base.wire.schema.Section.Sort;
import winnow.base.wire.schema.Sections;
import winnow.base.wire.schema.TypeName;

/** Describes all that some classes send or store, keeping the numbers of an earlier schema. */
final class SchemaOfCode {
  private final Collection<Class<?>> classes;
  private final Sections earlier;
  private final int level;
  private final Set<Class<?>> seen = new HashSet<>();
  private final Map<String, List<Section>> byFile = new TreeMap<>();
  private final List<Section> positional = new ArrayList<>();
  private final List<Section> stored;

  /** What the earlier schema lacks gets this level. */
  SchemaOfCode(Collection<Class<?>> classes, Sections earlier, int level) {
    this.level = level;
    this.classes = classes;
    this.earlier = earlier;
    classes.forEach(this::addFormats);
    stored = List.copyOf(whole().all());
    classes.forEach(this::addMessage);
  }

  Map<String, List<Section>> byFile() {
    return byFile;
  }

  Sections whole() {
    return new Sections(byFile.values().stream().flatMap(List::stream).toList());
  }

  /** Whatever reaches a disk. */
  List<Section> stored() {
    return stored;
  }

  /** The formats that are still written as 0.5.0 wrote them. */
  List<Section> positional() {
    return positional;
  }

  private void addFormats(Class<?> owner) {
    for (Field field : owner.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers())
          && (field.getType() == Envelope.class || field.getType() == OldFormat.class)) {
        field.setAccessible(true);
        Object value = Shapes.call(() -> field.get(null));
        Envelope<?> format =
            value instanceof OldFormat<?> old ? old.envelope() : (Envelope<?>) value;
        int since = since(earlier.get(Sort.STORED, format.name()), format.version());
        Line line = new Line(format.version(), visit(format.type()), "", "", since);
        Section section = new Section(Sort.STORED, format.name(), List.of(line));
        add(owner, section);
        if (value instanceof Envelope && Positional.has(format.name(), format.version())) {
          positional.add(section);
        }
      }
    }
  }

  private void addMessage(Class<?> type) {
    if (Message.class.isAssignableFrom(type) && !type.isInterface()) {
      String name = visit(type);
      List<Line> known = earlier.get(Sort.MESSAGE, name).lines();
      int tag = known.isEmpty() ? type.getName().hashCode() : known.getFirst().number();
      String answer = Request.class.isAssignableFrom(type) ? visit(Handlers.answerType(type)) : "";
      Line line = new Line(tag, name, answer, "", since(earlier.get(Sort.MESSAGE, name), tag));
      add(type, new Section(Sort.MESSAGE, name, List.of(line)));
    }
  }

  /** Describes the type and all that it holds, and returns its name. */
  private String visit(Type type) {
    if (type instanceof ParameterizedType generic) {
      List.of(generic.getActualTypeArguments()).forEach(this::visit);
    } else if (type instanceof Class<?> plain
        && !plain.isPrimitive()
        && Leaves.of(plain) == null
        && seen.add(plain)) {
      describe(plain);
    }
    return TypeName.of(type);
  }

  private void describe(Class<?> type) {
    Map<String, String> lines = new LinkedHashMap<>();
    Type form = FormsShape.writtenAs(type);
    if (type.isEnum()) {
      Shapes.constantNames(type).forEach(name -> lines.put(name, ""));
      add(Sort.ENUM, type, lines);
    } else if (type.isSealed() && form.equals(type)) {
      ChoiceShape.cases(type).values().forEach(each -> lines.put(visit(each), ""));
      formers(type).forEach(former -> lines.put(visit(former), ""));
      add(Sort.CHOICE, type, lines);
    } else {
      formers(type).forEach(former -> lines.put(visit(former), ""));
      if (form.equals(type)) {
        addFields(type);
      } else if (form instanceof Class<?> plain
          && (plain.isSealed() || !formers(plain).isEmpty())) {
        throw new IllegalArgumentException(type + " cannot tell its forms from those of " + form);
      }
      if (!form.equals(type) || !lines.isEmpty()) {
        lines.put(visit(form), "");
        add(Sort.FORMS, type, lines);
      }
    }
  }

  private void addFields(Class<?> type) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(type + " cannot be written");
    }
    Map<String, String> lines = new LinkedHashMap<>();
    for (RecordComponent field : type.getRecordComponents()) {
      String text = visit(field.getGenericType());
      Holds holds = field.getAnnotation(Holds.class);
      if (holds != null) {
        text = text.replace("byte[]", TypeName.ENCODED + "<" + visit(holds.value()) + ">");
      }
      boolean boxed = Primitives.isWrapperType(field.getType());
      boolean nullable = field.getAnnotatedType().isAnnotationPresent(Nullable.class);
      lines.put(field.getName(), boxed || nullable ? text + "?" : text);
    }
    add(Sort.RECORD, type, lines);
  }

  private List<Class<?>> formers(Class<?> type) {
    Type current = Former.class.getTypeParameters()[0];
    return classes.stream()
        .filter(each -> each.isRecord() && Former.class.isAssignableFrom(each))
        .filter(each -> TypeToken.of(each).resolveType(current).isSubtypeOf(type))
        .toList();
  }

  private void add(Sort sort, Class<?> type, Map<String, String> typeByName) {
    Section known = earlier.get(sort, TypeName.ofClass(type));
    List<Line> lines = new ArrayList<>(known.lines().stream().filter(Line::isRetired).toList());
    known
        .numbers(typeByName.keySet())
        .forEach(
            (name, number) -> {
              Line line = known.line(name);
              lines.add(
                  new Line(
                      number,
                      name,
                      typeByName.get(name),
                      line == null ? "" : line.was(),
                      since(known, number)));
            });
    lines.sort(Comparator.comparingInt(Line::number));
    add(type, new Section(sort, known.name(), lines));
  }

  private int since(Section known, int number) {
    Line line = known.line(number);
    return known.isHint(number) ? Section.FIRST_LEVEL : line == null ? level : line.since();
  }

  private void add(Class<?> owner, Section section) {
    String file = section.sort() == Sort.STORED ? Sections.FORMATS_FILE : Sections.fileOf(owner);
    byFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(section);
  }
}
