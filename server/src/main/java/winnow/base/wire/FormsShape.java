package winnow.base.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;
import winnow.base.wire.schema.TypeName;

/**
 * A type that is written as another, or that has {@link Former} forms. The first form is written as
 * it is, so that any record can get a second. Later ones are written as cases.
 */
final class FormsShape implements Shape {
  private static final int FIRST = 1;

  private final Section section;
  private final LevelGate gate;
  private final Shape current;
  private final int currentNumber;

  FormsShape(Class<?> type) {
    section = Sections.on(Section.Sort.FORMS, type);
    gate = new LevelGate(section);
    Method toWire = method(type, "toWire");
    current =
        toWire == null
            ? new RecordShape(type)
            : new Converted(toWire, requireNonNull(method(type, "fromWire")));
    String name = TypeName.of(writtenAs(type));
    currentNumber = requireNonNull(section.numbers(List.of(name)).get(name));
  }

  static boolean fits(Class<?> type) {
    return !writtenAs(type).equals(type)
        || !Sections.on(Section.Sort.FORMS, type).lines().isEmpty();
  }

  static Type writtenAs(Class<?> type) {
    Method toWire = method(type, "toWire");
    return toWire == null ? type : toWire.getGenericReturnType();
  }

  @Override
  public void write(ByteBuf out, int number, Object value) {
    if (currentNumber == FIRST) {
      current.write(out, number, value);
    } else {
      gate.pass(currentNumber);
      Wire.putKey(out, number, Wire.CASE);
      current.write(out, currentNumber, value);
    }
  }

  @Override
  public Object read(ByteBuf in, int key) {
    boolean first = Wire.kind(key) != Wire.CASE;
    int inner = first ? key : Wire.getKey(in);
    int form = first ? FIRST : Wire.number(inner);
    if (form == currentNumber) {
      return current.read(in, inner);
    }
    Section.Line line = section.line(form);
    if (line == null || line.isRetired()) {
      throw new UnknownNumber(section, form);
    }
    return ((Former<?>) Shapes.of(TypeName.load(line.name())).read(in, inner)).current();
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

  private record Converted(Method toWire, Method fromWire) implements Shape {
    @Override
    public void write(ByteBuf out, int number, Object value) {
      form().write(out, number, Shapes.call(() -> toWire.invoke(value)));
    }

    @Override
    public Object read(ByteBuf in, int key) {
      Object written = form().read(in, key);
      return Shapes.call(() -> fromWire.invoke(null, written));
    }

    private Shape form() {
      return Shapes.of(toWire.getGenericReturnType());
    }
  }
}
