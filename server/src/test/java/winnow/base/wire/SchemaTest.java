package winnow.base.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import winnow.base.wire.old.Positional;
import winnow.base.wire.schema.Section;
import winnow.base.wire.schema.Sections;

/** Holds the records to the schema files, and those to every release's. */
class SchemaTest {
  private static final Path FOLDER = Path.of("src/main/resources/winnow/schema");
  private static final Path RELEASED = Path.of("src/test/released");
  private static final int LEVEL = ClusterLevel.highest();

  /** Begins the schema of a release. */
  private static final String LEVEL_LINE = "# Level ";

  /** Only 0.6.0 sent these, and no node runs beside it. */
  private static final String RETIRED = "message .*[.$](JudgedUpTo|AskCached) is gone";

  private static final List<Class<?>> CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("winnow").stream()
              .sorted(Comparator.comparing(JavaClass::getName))
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  private final SchemaFiles files = SchemaFiles.read(FOLDER);
  private final SchemaOfCode code = new SchemaOfCode(CLASSES, files.whole(), LEVEL);

  SchemaTest() throws IOException {}

  @BeforeAll
  static void updateIfAsked() throws IOException {
    if (Boolean.getBoolean("schema.update")) {
      SchemaFiles.read(FOLDER).updated(CLASSES, LEVEL).write(FOLDER);
    }
    String release = System.getProperty("schema.release", "");
    if (!release.isEmpty()) {
      Files.writeString(
          Files.createDirectories(RELEASED).resolve(release + ".schema"),
          LEVEL_LINE + LEVEL + "\n" + String.join("", SchemaFiles.read(FOLDER).texts().values()));
    }
  }

  @Test
  void theFilesDescribeAllThatIsSentOrStored() {
    var wanted = files.updated(CLASSES, LEVEL).texts().entrySet();
    assertThat(Sets.symmetricDifference(wanted, files.texts().entrySet()))
        .map(Map.Entry::getKey)
        .as("schema files that are out of date: run scripts/schema.sh")
        .isEmpty();
  }

  @Test
  void allThatAReleaseWroteIsStillRead() throws IOException {
    Sections positional = Positional.schema();
    assertThat(new Incompatibilities(positional, code.whole(), false).within(positional.all()))
        .as("since 0.5.0")
        .isEmpty();
    for (var release : SchemaFiles.read(RELEASED).texts().entrySet()) {
      Sections schema = SchemaFiles.parse(release.getValue());
      String first = release.getValue().lines().findFirst().orElseThrow();
      int level = Integer.parseInt(first.substring(LEVEL_LINE.length()));
      assertThat(Incompatibilities.since(schema, level, code.whole()))
          .filteredOn(problem -> !problem.matches(RETIRED))
          .as("since %s", release.getKey())
          .isEmpty();
    }
  }

  @Test
  void anEnvelopeOfAnOldVersionHoldsNothingNew() {
    assertThat(
            new Incompatibilities(code.whole(), Positional.schema(), false)
                .within(code.positional()))
        .as("what the bytes of 0.5.0 cannot hold: raise the Envelope's version")
        .isEmpty();
  }

  @Test
  void nothingWaitsForALevelThatThisReleaseCannotReach() {
    assertThat(code.whole().all()).flatMap(Section::lines).allMatch(line -> line.since() <= LEVEL);
  }

  /** Nodes that skipped a field of an entry would differ from those that know it. */
  @Test
  void nothingStoredHasAFieldThatMayBeSkipped() {
    assertThat(code.stored())
        .flatMap(Section::lines)
        .allMatch(line -> line.number() < Section.FIRST_HINT);
  }
}
