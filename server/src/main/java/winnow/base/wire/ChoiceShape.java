package winnow.base.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;
import winnow.base.wire.schema.TypeName;

/** A sealed interface as one of its numbered cases. */
final class ChoiceShape implements Shape {
  private final Section section;
  private final LevelGate gate;
  private final Map<Class<?>, Integer> numbers = new HashMap<>();
  private final Map<Integer, Class<?>> byNumber = new HashMap<>();

  ChoiceShape(Class<?> type) {
    section = Sections.on(Section.Sort.CHOICE, type);
    gate = new LevelGate(section);
    Map<String, Class<?>> cases = cases(type);
    for (Section.Line line : section.lines()) {
      if (!line.isRetired()) {
        cases.computeIfAbsent(line.name(), TypeName::load);
      }
    }
    section
        .numbers(cases.keySet())
        .forEach(
            (name, number) -> {
              numbers.put(cases.get(name), number);
              byNumber.put(number, cases.get(name));
            });
  }

  /** The records and enums that implement it, however indirectly, by name. */
  static Map<String, Class<?>> cases(Class<?> type) {
    Map<String, Class<?>> cases = new LinkedHashMap<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isSealed() && !subtype.isEnum()) {
        cases.putAll(cases(subtype));
      } else {
        cases.put(TypeName.ofClass(subtype), subtype);
      }
    }
    return cases;
  }

  @Override
  public void write(ByteBuf out, int number, Object value) {
    Class<?> actual = value instanceof Enum<?> e ? e.getDeclaringClass() : value.getClass();
    int chosen = requireNonNull(numbers.get(actual));
    gate.pass(chosen);
    Wire.putKey(out, number, Wire.CASE);
    Shapes.of(actual).write(out, chosen, value);
  }

  @Override
  public Object read(ByteBuf in, int key) {
    Wire.require(key, Wire.CASE);
    int inner = Wire.getKey(in);
    Class<?> actual = byNumber.get(Wire.number(inner));
    if (actual == null) {
      throw new UnknownNumber(section, Wire.number(inner));
    }
    Object value = Shapes.of(actual).read(in, inner);
    return value instanceof Former<?> former ? former.current() : value;
  }
}
