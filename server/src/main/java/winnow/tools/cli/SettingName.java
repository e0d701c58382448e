package winnow.tools.cli;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import winnow.base.host.Setting;

/** Refuses a name for {@code --set} that no part of a node reads. */
final class SettingName implements ITypeConverter<String> {
  static final Set<String> KNOWN =
      Stream.of(Setting.values()).map(Setting::key).collect(Collectors.toUnmodifiableSet());

  /** It has no effect, but a node that was set up for 0.6.0 must still start. */
  private static final String RETIRED = "order.backlogWidening";

  @Override
  public String convert(String name) {
    if (!KNOWN.contains(name) && !name.equals(RETIRED)) {
      String area = name.substring(0, name.indexOf('.') + 1);
      List<String> alike = KNOWN.stream().filter(known -> known.startsWith(area)).sorted().toList();
      throw new TypeConversionException(
          "there is no setting " + name + (alike.isEmpty() ? "" : ". There are " + alike));
    }
    return name;
  }
}
