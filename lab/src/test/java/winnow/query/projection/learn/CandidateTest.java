package winnow.query.projection.learn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;

class CandidateTest {
  private static Candidate countsBy(List<Expr> lookedUp) {
    return new Candidate(
        new KeptAggregate(
            1, Plan.Mode.LATEST, List.of(), lookedUp, List.of(Typing.aggregate("count"))),
        lookedUp.size(),
        "UTC");
  }

  @Test
  void aLookUpIsNotLedLikeAProjectionWithoutKeys() {
    Candidate lookUp = countsBy(List.of(new Expr.Ref(1, Type.INT8)));
    assertThat(lookUp.isLedLike(lookUp.layout())).isTrue();
    assertThat(lookUp.isLedLike(countsBy(List.of()).layout())).isFalse();
  }
}
