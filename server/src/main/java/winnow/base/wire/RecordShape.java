package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;

/** A record as its numbered fields. Those that are zero, null or empty are left out. */
final class RecordShape implements Shape {
  private static final Map<Class<?>, Object> EMPTY =
      Map.of(
          List.class, List.of(),
          Set.class, Collections.emptySet(),
          Map.class, Collections.emptyMap(),
          TreePMap.class, TreePMap.<Long, Object>empty());

  private final Section section;
  private final LevelGate gate;
  private final Constructor<?> constructor;

  /** In the order of their numbers. */
  private final Part[] parts;

  /** The constructor's arguments if no field is there. */
  private final @Nullable Object[] absent;

  RecordShape(Class<?> type) {
    section = Sections.on(Section.Sort.RECORD, type);
    gate = new LevelGate(section);
    RecordComponent[] components = type.getRecordComponents();
    Map<String, Integer> numbers =
        section.numbers(Arrays.stream(components).map(RecordComponent::getName).toList());
    Class<?>[] classes = new Class<?>[components.length];
    parts = new Part[components.length];
    absent = new Object[components.length];
    int position = 0;
    for (int number : numbers.values()) {
      classes[position] = components[position].getType();
      parts[position] = new Part(components[position], number, position);
      absent[position] = whenAbsent(components[position]);
      position++;
    }
    Arrays.sort(parts, Comparator.comparingInt(part -> part.number));
    constructor = (Constructor<?>) Shapes.call(() -> type.getDeclaredConstructor(classes));
    constructor.setAccessible(true);
  }

  @Override
  public void write(ByteBuf out, int number, Object record) {
    Wire.putKey(out, number, Wire.RECORD);
    for (Part part : parts) {
      Object value = Shapes.call(() -> part.accessor.invoke(record));
      if (value != null && !isLeftOut(value, absent[part.position])) {
        gate.pass(part.number);
        part.shape().write(out, part.number, value);
      }
    }
    out.writeByte(Wire.NONE);
  }

  @Override
  public Object read(ByteBuf in, int key) {
    if (Wire.kind(key) == Wire.CASE) {
      // It is in a later form.
      throw new UnknownNumber(section, Wire.number(Wire.getKey(in)));
    }
    Wire.require(key, Wire.RECORD);
    @Nullable Object[] values = absent.clone();
    int next = 0;
    for (int field = Wire.getKey(in); field != Wire.NONE; field = Wire.getKey(in)) {
      int number = Wire.number(field);
      while (next < parts.length && parts[next].number < number) {
        next++;
      }
      if (next < parts.length && parts[next].number == number) {
        Part part = parts[next++];
        values[part.position] = part.shape().read(in, field);
      } else {
        skip(in, field);
      }
    }
    return Shapes.call(() -> constructor.newInstance(values));
  }

  private void skip(ByteBuf in, int field) {
    int number = Wire.number(field);
    Section.Line line = section.line(number);
    if (line == null && !section.isHint(number)) {
      throw new UnknownNumber(section, number);
    } else if (line != null && !line.isRetired()) {
      throw new IllegalArgumentException("field " + line.name() + " is out of order");
    }
    Wire.skip(in, field);
  }

  private static boolean isLeftOut(Object value, @Nullable Object absent) {
    return absent != null && absent.equals(value);
  }

  private static @Nullable Object whenAbsent(RecordComponent component) {
    Class<?> type = component.getType();
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    Object empty = EMPTY.get(type);
    return empty == null || component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        ? null
        : empty;
  }

  /** One component. Its shape is looked up when first used, so a type may contain itself. */
  private static final class Part {
    final Method accessor;
    final int number;
    final int position;
    private @Nullable Shape shape;

    Part(RecordComponent component, int number, int position) {
      accessor = component.getAccessor();
      accessor.setAccessible(true);
      this.number = number;
      this.position = position;
    }

    Shape shape() {
      Shape found = shape;
      if (found == null) {
        found = Shapes.of(accessor.getGenericReturnType());
        shape = found;
      }
      return found;
    }
  }
}
