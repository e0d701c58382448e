package winnow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.rows.segment.Segment;
import winnow.rows.store.FileId;

/** An admin who has given every table a keep_local, and looks where its rows are. */
final class ColdTables {
  private final World world;
  private final BackupClients backups;
  private final Map<String, Integer> outcomes;

  ColdTables(World world, BackupClients backups, Map<String, Integer> outcomes) {
    this.world = world;
    this.backups = backups;
    this.outcomes = outcomes;
    Map<String, String> option = Map.of(TableOption.KEEP_LOCAL.sqlName(), "1 second");
    for (Table table : state().catalog().tables().values()) {
      world.consensus().commit(new RelationCommand.SetOptions(table.id(), option, List.of()));
    }
    world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof StorageCommand.MakeCold) {
                outcomes.merge("cold entries", 1, Integer::sum);
              }
            });
  }

  void check(SimNode node) {
    forEachSegment(
        node,
        (id, segment) -> {
          if (segment.stubEnd() > state().catalog().floorOf(id.table()).freed()) {
            SimStore store = backups.storeOf(Storage.in(state()).coldSource().id());
            Invariant.FILES_OUTLAST_THEIR_ROWS.check(
                segment.stubEnd() <= Storage.coldIn(state(), id.table()), id::path);
            Invariant.COLD_ROWS_ARE_IN_THE_BUCKET.check(
                store.hasSpoilt(id.path()) || isWhole(store, id), id::path);
            outcomes.merge("cold stubs", 1, Integer::sum);
          }
        });
  }

  /** Says which node still has cold rows, or nothing. */
  String uncut() {
    List<String> found = new ArrayList<>();
    for (SimNode node : world.nodes()) {
      forEachSegment(
          node,
          (id, segment) -> {
            if (!segment.isStub()
                && segment.seqs().rowsBelow(Storage.coldIn(state(), id.table()))
                    == segment.rows()) {
              found.add(node + " keeps " + id.path());
            }
          });
    }
    return String.join(", ", found);
  }

  private boolean isWhole(SimStore store, FileId id) {
    byte[] bytes = WinnowException.await(store.atRest().read(id.path())).orElse(new byte[0]);
    DiskFile file =
        new SimDisk(new SplittableRandom(0)).mount().create("object", DiskClaim.UNLIMITED);
    file.write(0, bytes, 0, bytes.length);
    return Segment.unlessDamaged(
            () -> {
              try (Segment segment = Segment.openUnmapped(file)) {
                segment.verify();
                return !segment.isStub() && segment.checksum() == id.checksum() ? 1 : 0;
              }
            })
        == 1;
  }

  private void forEachSegment(SimNode node, BiConsumer<FileId, Segment> action) {
    for (String name : node.disk().names()) {
      String[] parts = name.split("[/-]", -1);
      if (parts[0].equals("segments")) {
        try (Segment segment = Segment.openUnmapped(node.disk().mount().open(name))) {
          action.accept(
              FileId.segment(
                  Long.parseLong(parts[1]), Long.parseLong(parts[2]), segment.checksum()),
              segment);
        } catch (WinnowException damaged) {
          // It is for repair to replace.
        }
      }
    }
  }

  private LedgerState state() {
    return world.consensus().state();
  }
}
