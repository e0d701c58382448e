package winnow;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;
import winnow.base.bucket.S3Bucket;
import winnow.cluster.ledger.Cluster;

class ImportsTest {
  /** A package may use only those before it. */
  private static final List<String> PACKAGES =
      List.of(
          "base.row",
          "base.wire.bytes",
          "base.wire.schema",
          "base.wire.old",
          "base.wire",
          "base.host",
          "base.value",
          "base.net",
          "base.bucket",
          "cluster.ledger.catalog",
          "cluster.ledger",
          "cluster.ledger.old",
          "cluster.overlay",
          "cluster.time",
          "cluster.raft.log",
          "cluster.raft.membership",
          "cluster.raft.relay",
          "cluster.raft.restart",
          "cluster.raft",
          "cluster.lag",
          "verdict.round.credit",
          "verdict.round",
          "rows.segment",
          "rows.store",
          "rows.ingest",
          "rows.freeze",
          "rows.repair",
          "verdict.index",
          "verdict.shard",
          "query.plan",
          "query.schedule",
          "query.exec.memory",
          "query.exec.vector",
          "query.exec.function",
          "query.exec.aggregate",
          "query.exec.store",
          "query.exec.window",
          "query.exec",
          "query.sql.syntax",
          "query.sql.rel",
          "query.sql",
          "query.sql.catalog",
          "query.read",
          "query.exchange",
          "query.projection",
          "query.projection.learn",
          "query.rewrite",
          "query.coordination",
          "query.split",
          "query.position",
          "query.projected",
          "query.engine",
          "door.copy",
          "door.parquet",
          "door.doubt",
          "door.message",
          "door.session.role",
          "door.session.setting",
          "door.session.socket",
          "door.session.backend",
          "door.session.spool",
          "door.session.syntax",
          "door.session.upgraded",
          "door.session.transaction",
          "door.session",
          "door.definition",
          "door.backup",
          "door.bucket",
          "door.statement",
          "door.pgwire",
          "door.http",
          "door.sink",
          "door.kafka",
          "door.lake",
          "node.rehearsal",
          "node",
          "tools.client",
          "tools.backup",
          "tools.trailer",
          "tools.files",
          "tools.export",
          "tools.load",
          "tools.cli");

  private static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("winnow");

  @Test
  void importsGoOneWay() {
    assertThat(SERVER)
        .filteredOn(type -> !type.getSimpleName().equals("package-info"))
        .allMatch(type -> rank(type) >= 0, "in a listed package");
    assertThat(
            SERVER.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> rank(use.getTargetClass()) > rank(use.getOriginClass())))
        .isEmpty();
  }

  @Test
  void eachPackageSaysWhatItIsFor() {
    assertThat(PACKAGES)
        .map(name -> Path.of("src/main/java/winnow", name.replace('.', '/'), "package-info.java"))
        .allSatisfy(file -> assertThat(file).content().startsWith("/**"));
  }

  @Test
  void aClassNameIsUsedOnce() {
    assertThat(
            SERVER.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  @Test
  void protocolLogicTakesItsMachineFromTheHost() {
    ArchRuleDefinition.noClasses()
        .that()
        .resideInAnyPackage(
            "winnow.cluster.ledger..",
            "winnow.cluster.overlay..",
            "winnow.cluster.time..",
            "winnow.cluster.lag..",
            "winnow.verdict.round..",
            "winnow.rows.store..",
            "winnow.rows.ingest..",
            "winnow.rows.freeze..",
            "winnow.rows.repair..",
            "winnow.verdict.index..",
            "winnow.verdict.shard..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.net..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(SERVER);
  }

  @Test
  void onlyTheKeepersOfTheMembershipSeeAllThatEverJoined() {
    ArchRuleDefinition.noClasses()
        .that()
        .resideOutsideOfPackage("winnow.cluster..")
        .should()
        .callMethod(Cluster.class, "members")
        .because("Cluster names the sets of members")
        .check(SERVER);
  }

  /** They would look for a region and keys in files, and at a cloud's metadata address. */
  @Test
  void noS3ClientTakesTheSdksDefaults() {
    ArchRuleDefinition.noClasses()
        .that()
        .doNotBelongToAnyOf(S3Bucket.class)
        .should()
        .dependOnClassesThat()
        .resideInAPackage("software.amazon..")
        .check(SERVER);
    ArchRuleDefinition.noClasses()
        .should()
        .callMethod(S3Client.class, "create")
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("software.amazon.awssdk.regions.providers..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "software\\.amazon\\..*\\.(?!Static|Aws)\\w+CredentialsProvider|.*\\.AwsCredentialsProviderChain")
        .check(SERVER);
    assertThat(SERVER.get(S3Bucket.class).getMethodCallsFromSelf())
        .map(call -> call.getName())
        .contains("endpointOverride", "region", "credentialsProvider", "defaultProfileFile");
  }

  /** In JDK 25.0.3 a timed one can block a virtual thread for good (JDK-8373120). */
  @Test
  void nothingWaitsOnAMonitor() {
    assertThat(SERVER.stream().flatMap(type -> type.getMethodCallsFromSelf().stream()))
        .noneMatch(call -> List.of("wait", "timedWait").contains(call.getName()));
  }

  private static int rank(JavaClass type) {
    return PACKAGES.indexOf(type.getPackageName().replaceFirst("^winnow\\.", ""));
  }
}
