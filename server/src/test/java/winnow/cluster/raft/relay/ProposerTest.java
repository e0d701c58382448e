package winnow.cluster.raft.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.base.host.Loop;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.cluster.raft.log.Image;

class ProposerTest {
  @Test
  void aProposalThatWasHeldUpUntilItsSessionMayBeForgottenIsDropped(@TempDir Path folder) {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    try (NettyNetwork network = new NettyNetwork("127.0.0.1:0", null, meters);
        Machine host =
            new Machine(new LocalDisk(folder), network, new Settings(Map.of()), meters, _ -> {})) {
      network.identify(9, 1, _ -> Optional.empty());
      Loop loop = host.loop("ledger");
      List<Integer> appended = new ArrayList<>();
      Proposer leader =
          new Proposer(host, loop, 1, all -> all.forEach(one -> appended.add(one.length)));
      leader.reroute(new EntryRelay.Route(1, 1, 1));
      leader.settle(Image.EMPTY.at(100_000));

      network.send(1, new Proposer.Forward(new byte[1], 1, 100_000 - Image.SESSION_ENTRIES));
      network.send(1, new Proposer.Forward(new byte[2], 1, 99_000));

      assertThat(loop.submit(() -> appended).join()).containsExactly(2);
    }
  }
}
