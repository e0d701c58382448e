package winnow.tools.cli;

import java.util.List;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a name for {@code --set} that no part of a node reads. */
final class SettingName implements ITypeConverter<String> {
  static final Set<String> KNOWN =
      Set.of(
          "balance.bytesPerSecond",
          "balance.leastRows",
          "client.login_millis",
          "client.max_connections",
          "client.memory",
          "client.stall_millis",
          "client.unread_bytes",
          "exchange.minRows",
          "exchange.threads",
          "exec.keepFreeDiskBytes",
          "exec.memoryBytes",
          "exec.spillBytes",
          "extent.ageMillis",
          "extent.bytes",
          "extent.rounds",
          "extent.rows",
          "index.checkpointMillis",
          "index.fingerprintBits",
          "index.memoryBytes",
          "index.scrubMillis",
          "ingest.lingerMillis",
          "ingest.slowMillis",
          "ingest.timeoutMillis",
          "judge.directNodes",
          "judge.inboxBytes",
          "judge.overdueMillis",
          "judge.replaceAfterMillis",
          "judge.splitBytes",
          "judge.threads",
          "ledger.accept_damage",
          "ledger.election_ms",
          "ledger.snapshot_entries",
          "ledger.voter_away_ms",
          "order.backlogKeys",
          "order.paceMillis",
          "order.windowRows",
          "query.cacheBytes",
          "query.fewGroups",
          "read.directNodes",
          "read.smallRows",
          "read.threads",
          "repair.bytesPerSecond",
          "repair.downMillis",
          "scrub.bytesPerSecond",
          "scrub.pauseMillis",
          "store.openSegments",
          "store.reserveBytes");

  @Override
  public String convert(String name) {
    if (!KNOWN.contains(name)) {
      String area = name.substring(0, name.indexOf('.') + 1);
      List<String> alike = KNOWN.stream().filter(known -> known.startsWith(area)).sorted().toList();
      throw new TypeConversionException(
          "there is no setting " + name + (alike.isEmpty() ? "" : ". There are " + alike));
    }
    return name;
  }
}
