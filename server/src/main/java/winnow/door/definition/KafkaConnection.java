package winnow.door.definition;

import static winnow.door.definition.Subscription.require;

import java.util.Map;
import java.util.function.Predicate;

/** How a subscription or a sink reaches its topic. Options that say other things are ignored. */
public record KafkaConnection(String brokers, String topic, Map<String, String> options) {
  /**
   * Its options, and the form of each one's value. No setting of Kafka's client is passed through,
   * because some of those load code.
   */
  static final Map<String, String> OPTIONS =
      Map.of(
          "tls", "true|false",
          "ca_certificate", "(?s).{1,100000}",
          "sasl", "(?i)plain|scram-sha-256|scram-sha-512",
          "username", ".{1,1000}",
          "password", ".{1,1000}");

  public String option(String option) {
    return options.getOrDefault(option, "");
  }

  public boolean tls() {
    return options.getOrDefault("tls", String.valueOf(options.containsKey("sasl"))).equals("true");
  }

  void checkNames() {
    require(topic.matches("[\\w.-]{1,249}"), "\"" + topic + "\" is not a topic's name");
    require(
        brokers.length() < 10_000 && brokers.matches("(?: *+[\\w.\\[\\]:-]+:\\d{1,5} *+,?+)++"),
        "CONNECTION lists brokers as HOST:PORT,...");
  }

  /** A password counts as given also once it is sealed. */
  void checkLogin(Predicate<String> isGiven) {
    boolean login = isGiven.test("sasl");
    require(
        isGiven.test("username") == login && isGiven.test("password") == login,
        "sasl, username and password go together");
    require(
        tls() || !(option("sasl").equalsIgnoreCase("plain") || isGiven.test("ca_certificate")),
        "sasl plain and ca_certificate need tls");
  }

  /** Without the options, which may hold a password. */
  @Override
  public String toString() {
    return "topic " + topic;
  }
}
