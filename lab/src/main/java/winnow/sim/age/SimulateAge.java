package winnow.sim.age;

import com.google.common.math.DoubleMath;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the {@link Costs} of a cluster at several ages. */
@Command(
    name = "age",
    description = "Simulates years of 600 writers on 50 tables, with a node replaced each week.")
public final class SimulateAge implements Runnable {
  private static final int TRIES = 7;
  private static final int YEAR = 365;

  @Option(names = "--years", split = ",", description = "The ages at which to measure.")
  List<Integer> ages = List.of(3, 6, 10);

  @Option(names = "--seed", description = "Chooses the nodes that are lost.")
  long seed = 1;

  @Option(
      names = "--closing",
      description = "Tables close a day after one more, and expire after five.")
  boolean closing;

  @Override
  public void run() {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    Years years = new Years(closing ? Life.FULL.closing() : Life.FULL, seed);
    int groups = years.state().cluster().seats().groups().size();
    List<Costs> costs = new ArrayList<>();
    for (int age : new TreeSet<>(ages)) {
      years.liveUntil(age * YEAR);
      costs.add(Costs.of(years, TRIES));
    }
    row(costs, "years", "d", one -> one.day() / YEAR);
    row(costs, "rows, as a power of 2", ".2f", one -> DoubleMath.log2((double) one.watermark()));
    row(costs, "nodes replaced", "d", Costs::replaced);
    row(costs, "segments", "d", Costs::segments);
    row(costs, "  of them in the state", "d", Costs::segmentsInState);
    row(costs, "volumes", "d", Costs::volumes);
    row(costs, "lots", "d", Costs::placementGroups);
    row(costs, "holder sets (" + groups + " groups at first)", "d", Costs::holderSets);
    row(costs, "snapshot, MB", ".2f", one -> one.snapshotBytes() / 1e6);
    row(costs, "segments on one holder", "d", Costs::filesHeld);
    row(costs, "its restart, ms of CPU", ".0f", Costs::restartMillis);
    row(costs, "its idle work, us a second", ".0f", Costs::idleMicrosEachSecond);
    row(costs, "volumes fetched for both", "d", Costs::backgroundFetches);
    row(costs, "planning one day, cold, us", ".0f", Costs::planMicros);
    row(costs, "volumes fetched for it, at most", "d", Costs::planFetches);
  }

  private static void row(
      List<Costs> costs, String name, String format, Function<Costs, Object> value) {
    System.out.printf("%-36s", name);
    costs.forEach(one -> System.out.printf("%,12" + format, value.apply(one)));
    System.out.println();
  }
}
