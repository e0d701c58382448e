package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Column;

/** Derives the shape of a type from its declaration. {@link Codec} gives the layout. */
final class Shapes {
  private static final Map<Type, Shape> KNOWN = new ConcurrentHashMap<>();

  private interface Reflective {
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
    if (type == Batch.class || type == Column.class) {
      Shape bytes = of(byte[].class);
      return new Shape(
          (out, value) ->
              bytes.write(
                  out,
                  BatchCodec.encode(value instanceof Column one ? Batch.of(one) : (Batch) value)),
          in -> {
            Batch batch = BatchCodec.decode((byte[]) bytes.read(in));
            return type == Column.class ? batch.column(0) : batch;
          });
    }
    if (type.isEnum()) {
      return constants(type);
    }
    Shape newest = converted(type, "");
    for (int form = 2; newest != null; form++) {
      Shape next = converted(type, Integer.toString(form));
      if (next == null) {
        return newest;
      }
      newest = new Shape(next.writer(), next.reader(), newest);
    }
    if (type.isRecord()) {
      return record(type);
    }
    if (type.isSealed()) {
      return choice(type);
    }
    throw new IllegalArgumentException(type + " cannot be written");
  }

  private static Shape constants(Class<?> type) {
    Map<String, Object> byName = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), constant);
    }
    return new Shape(
        (out, value) -> Leaves.putString(out, ((Enum<?>) value).name()),
        in -> Objects.requireNonNull(byName.get(Leaves.getString(in)), "unknown constant"));
  }

  /** Null unless the type has that form. One that is only read needs no toWire. */
  private static @Nullable Shape converted(Class<?> type, String suffix) {
    Method fromWire = method(type, "fromWire" + suffix);
    Method toWire = method(type, "toWire" + suffix);
    if (fromWire == null) {
      return null;
    }
    Type form = fromWire.getGenericParameterTypes()[0];
    return new Shape(
        (out, value) ->
            of(form).write(out, call(() -> Objects.requireNonNull(toWire).invoke(value))),
        in -> call(() -> fromWire.invoke(null, of(form).read(in))));
  }

  private static @Nullable Method method(Class<?> type, String name) {
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().equals(name)) {
        method.setAccessible(true);
        return method;
      }
    }
    return null;
  }

  private static Shape record(Class<?> type) {
    RecordComponent[] parts = type.getRecordComponents();
    Class<?>[] classes = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class[]::new);
    Constructor<?> constructor = (Constructor<?>) call(() -> type.getDeclaredConstructor(classes));
    constructor.setAccessible(true);
    Part[] writers = Arrays.stream(parts).map(Part::new).toArray(Part[]::new);
    return new Shape(
        (out, value) -> {
          for (Part part : writers) {
            part.write(out, value);
          }
        },
        in -> {
          @Nullable Object[] values = new Object[writers.length];
          for (int i = 0; i < values.length; i++) {
            values[i] = writers[i].read(in);
          }
          return call(() -> constructor.newInstance(values));
        });
  }

  /** One component of a record. */
  private static final class Part {
    private final Method accessor;
    private final boolean primitive;
    private @Nullable Shape shape;

    Part(RecordComponent component) {
      accessor = component.getAccessor();
      accessor.setAccessible(true);
      primitive = component.getType().isPrimitive();
    }

    void write(ByteBuf out, Object record) {
      Object value = call(() -> accessor.invoke(record));
      if (primitive) {
        shape().write(out, value);
      } else {
        shape().writeNullable(out, value);
      }
    }

    @Nullable Object read(ByteBuf in) {
      return primitive ? shape().read(in) : shape().readNullable(in);
    }

    private Shape shape() {
      Shape found = shape;
      if (found == null) {
        found = of(accessor.getGenericReturnType());
        shape = found;
      }
      return found;
    }
  }

  private static Shape choice(Class<?> type) {
    Map<Integer, Class<?>> byTag = new HashMap<>();
    addCases(type, byTag);
    return new Shape(
        (out, value) -> {
          Class<?> actual = value instanceof Enum<?> e ? e.getDeclaringClass() : value.getClass();
          of(actual).write(out.writeInt(Codec.tag(actual)), value);
        },
        in -> of(Objects.requireNonNull(byTag.get(in.readInt()), "unknown case")).read(in));
  }

  private static void addCases(Class<?> type, Map<Integer, Class<?>> byTag) {
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isSealed() && !subtype.isEnum()) {
        addCases(subtype, byTag);
      } else if (byTag.computeIfAbsent(Codec.tag(subtype), _ -> subtype) != subtype) {
        throw new IllegalStateException(subtype + " shares its tag with another case");
      }
    }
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
    return new Shape(
        (out, value) -> {
          Collection<?> items = (Collection<?>) value;
          Shape shape = of(element);
          Leaves.putLong(out, items.size());
          items.forEach(item -> shape.writeNullable(out, item));
        },
        in -> {
          int count = Leaves.getCount(in, 1);
          Shape shape = of(element);
          List<@Nullable Object> items = new ArrayList<>(count);
          for (int i = 0; i < count; i++) {
            items.add(shape.readNullable(in));
          }
          if (isSet) {
            return Collections.unmodifiableSet(new LinkedHashSet<>(items));
          }
          return items.contains(null) ? Collections.unmodifiableList(items) : List.copyOf(items);
        });
  }

  private static Shape map(Type key, Type value, boolean sorted) {
    return new Shape(
        (out, map) -> {
          Leaves.putLong(out, ((Map<?, ?>) map).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
            of(key).write(out, entry.getKey());
            of(value).write(out, entry.getValue());
          }
        },
        in -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int left = Leaves.getCount(in, 1); left > 0; left--) {
            entries.put(of(key).read(in), of(value).read(in));
          }
          return sorted ? sorted(entries) : Collections.unmodifiableMap(entries);
        });
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // The declared key type is Comparable.
  private static Object sorted(Map<Object, Object> entries) {
    return TreePMap.from((Map) entries);
  }

  private static Object call(Reflective action) {
    try {
      return action.call();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException(failure.getCause() == null ? failure : failure.getCause());
    }
  }
}
