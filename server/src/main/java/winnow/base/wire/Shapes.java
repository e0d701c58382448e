package winnow.base.wire;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;

/** Derives the shape of a type from its declaration. {@link Codec} gives the layout. */
final class Shapes {
  private static final Map<Type, Shape> KNOWN = new ConcurrentHashMap<>();

  interface Reflective {
    Object call() throws ReflectiveOperationException;
  }

  private Shapes() {}

  /** Parts are looked up when first used, so a type may contain itself. */
  static Shape of(Type type) {
    Shape known = KNOWN.get(type);
    if (known == null) {
      known = type instanceof ParameterizedType generic ? generic(generic) : plain((Class<?>) type);
      KNOWN.put(type, known);
    }
    return known;
  }

  private static Shape plain(Class<?> type) {
    Shape leaf = Leaves.of(MethodType.methodType(type).wrap().returnType());
    if (leaf != null) {
      return leaf;
    }
    if (type.isEnum()) {
      return constants(type);
    }
    if (FormsShape.fits(type)) {
      return new FormsShape(type);
    }
    if (type.isRecord()) {
      return new RecordShape(type);
    }
    if (type.isSealed()) {
      return new ChoiceShape(type);
    }
    throw new IllegalArgumentException(type + " cannot be written");
  }

  private static Shape constants(Class<?> type) {
    Section section = Sections.on(Section.Sort.ENUM, type);
    List<Integer> numbers = List.copyOf(section.numbers(constantNames(type)).values());
    Object[] constants = type.getEnumConstants();
    LevelGate gate = new LevelGate(section);
    return Shape.of(
        Object.class,
        Wire.NUMBER,
        (out, value) -> {
          int number = numbers.get(((Enum<?>) value).ordinal());
          gate.pass(number);
          Wire.putLong(out, number);
        },
        in -> {
          int number = Math.toIntExact(Wire.getLong(in));
          int ordinal = numbers.indexOf(number);
          if (ordinal < 0) {
            throw new UnknownNumber(section, number);
          }
          return constants[ordinal];
        });
  }

  static List<String> constantNames(Class<?> type) {
    return Arrays.stream(type.getEnumConstants()).map(each -> ((Enum<?>) each).name()).toList();
  }

  private static Shape generic(ParameterizedType type) {
    Type raw = type.getRawType();
    Type[] arguments = type.getActualTypeArguments();
    if (raw == List.class || raw == Set.class) {
      return collection(arguments[0], raw == Set.class);
    }
    if (raw == Map.class || raw == TreePMap.class) {
      return map(arguments[0], arguments[1], raw == TreePMap.class);
    }
    throw new IllegalArgumentException(type + " cannot be written");
  }

  private static Shape collection(Type element, boolean isSet) {
    return Shape.of(
        Object.class,
        Wire.LIST,
        (out, value) -> {
          Collection<?> items = (Collection<?>) value;
          Shape shape = of(element);
          Wire.putLong(out, items.size());
          for (Object item : items) {
            if (item == null) {
              out.writeByte(Wire.NONE);
            } else {
              shape.write(out, 0, item);
            }
          }
        },
        in -> {
          int count = Wire.getCount(in, 1);
          Shape shape = of(element);
          List<@Nullable Object> items = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            int key = Wire.getKey(in);
            items.add(key == Wire.NONE ? null : shape.read(in, key));
          }
          if (isSet) {
            return Collections.unmodifiableSet(new LinkedHashSet<>(items));
          }
          return items.contains(null) ? Collections.unmodifiableList(items) : List.copyOf(items);
        });
  }

  private static Shape map(Type key, Type value, boolean sorted) {
    return Shape.of(
        Object.class,
        Wire.LIST,
        (out, map) -> {
          Wire.putLong(out, 2L * ((Map<?, ?>) map).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
            of(key).write(out, 0, entry.getKey());
            of(value).write(out, 0, entry.getValue());
          }
        },
        in -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int left = Wire.getCount(in, 1); left > 0; left -= 2) {
            entries.put(of(key).read(in, Wire.getKey(in)), of(value).read(in, Wire.getKey(in)));
          }
          return sorted ? sorted(entries) : Collections.unmodifiableMap(entries);
        });
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The declared key type is Comparable.
  private static Object sorted(Map<Object, Object> entries) {
    return TreePMap.from((Map) entries);
  }

  static Object call(Reflective action) {
    try {
      return action.call();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException(failure.getCause() == null ? failure : failure.getCause());
    }
  }
}
