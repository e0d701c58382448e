package winnow.cluster.raft.restart;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 8})
  void howeverTheyAreSplitExactlyOneSideSuffices(int count) {
    Witnesses all = new Witnesses(IntStream.rangeClosed(1, count).boxed().toList());

    for (Set<Integer> side : Sets.powerSet(Set.copyOf(all.members()))) {
      assertThat(all.suffice(side::contains)).isNotEqualTo(all.suffice(id -> !side.contains(id)));
    }
  }
}
