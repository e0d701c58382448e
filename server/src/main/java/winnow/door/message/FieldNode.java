package winnow.door.message;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.copy.CopyReader;

/**
 * What a {@link Mapping} wants of one field and of those inside it. A value goes to <i>slots</i>,
 * which are the positions of its columns. Nodes learn spellings, so a tree is for one thread.
 */
public final class FieldNode {
  private static final int MAX_SPELLINGS = 2_000;
  private static final int MAX_SPELLING_LENGTH = 100;

  final String path;
  final Mapping mapping;
  int[] slots = {};

  /** Its places among the {@linkplain Mapping#fields fields that the mapping names}. */
  int[] places = {};

  /** A bit for the place of each condition that tests it. */
  long condition;

  /**
   * How far inside the {@linkplain #isRest rest} it lies, or 0 if it does not, or is a part of one
   * value.
   */
  int depthInRest;

  /** Whether a column has its name, even one that the map feeds from another field. */
  boolean namesColumn;

  /** Whether no column takes it, and the mapping does not skip such fields. */
  boolean unknown;

  /** Whether it is the object whose fields go to the columns of their own names. */
  boolean isRest;

  boolean isObject;

  /** The name under which its parent keeps it, if it does. */
  @Nullable SerializedString name;

  /** In the last row of JSON, the names of the first field inside it and of the one after it. */
  @Nullable SerializedString firstInside;

  @Nullable SerializedString following;

  /** How many names the whole tree has learnt. */
  private final AtomicInteger kept;

  final Map<String, FieldNode> children = new HashMap<>();

  /** In the root, the fields that lie outside the message's value. */
  final Map<FieldPath, FieldNode> outside = new LinkedHashMap<>();

  /** In the root, what the rows so far have shown. */
  final QuotedNumbers quotedNumbers = new QuotedNumbers();

  /** In the root, the slots whose values are left out. */
  int[] droppedSlots = {};

  /** In the root, that of the table's key. */
  TimeSpelling keyTimes = TimeSpelling.FULL;

  /** In the root of a table's rows, if the map has {@code $deleted}. */
  @Nullable Deletions deletions;

  private List<Integer> keySlots = List.of();
  private final ExpectedColumns expected;
  private ToIntFunction<String> slotByName = _ -> -1;
  private Set<Integer> mappedSlots = Set.of();

  /** Those of them that the map names only to say that rows may lack them, as in fee = fee?. */
  private final Set<Integer> optionalSlots = new HashSet<>();

  /** Whether it is the one entry of a map that Debezium sends in place of the real one. */
  final boolean isPlaceholder;

  /** Without a table, asking for a name makes a column of it. */
  private boolean hasTable;

  /** For a field that has several names, the node of each. */
  private List<FieldNode> byEachName = List.of();

  private FieldNode(String path, Mapping mapping, ExpectedColumns expected, AtomicInteger kept) {
    this.expected = expected;
    this.kept = kept;
    this.path = path;
    isPlaceholder = path.endsWith(Debezium.PLACEHOLDER);
    this.mapping = mapping;
  }

  /** The node of a whole row of this table. */
  public static FieldNode root(Mapping mapping, Table table) {
    return root(mapping, table, columnsByName(mapping, table));
  }

  /**
   * For messages that may still have the fields of dropped columns. Those are left out unread, and
   * need not come. Only by its exact name does a dropped column keep a field from another.
   *
   * @param withDropped the table with those columns under their names
   */
  public static FieldNode root(Mapping mapping, Table table, Table withDropped) {
    ToIntFunction<String> inUse = columnsByName(mapping, table);
    ToIntFunction<String> any = columnsByName(mapping, withDropped);
    ToIntFunction<String> slotOf =
        name -> {
          int slot = withDropped.indexOf(name) >= 0 ? -1 : inUse.applyAsInt(name);
          return slot >= 0 ? slot : any.applyAsInt(name);
        };
    int[] dropped =
        Arrays.stream(withDropped.columnsInUse())
            .filter(slot -> table.fields().get(slot).isDropped())
            .toArray();
    Mapping lenient = mapping.notNeeding(name -> Ints.contains(dropped, slotOf.applyAsInt(name)));
    FieldNode root = root(lenient, withDropped, slotOf);
    root.droppedSlots = dropped;
    return root;
  }

  private static ToIntFunction<String> columnsByName(Mapping mapping, Table table) {
    ColumnNames names = new ColumnNames(table);
    boolean strict = mapping.unknownFields() == Mapping.UnknownFields.REJECT;
    return name -> {
      int column = table.indexOf(CopyReader.columnFor(table, name));
      return column >= 0 || strict ? column : names.find(name);
    };
  }

  private static FieldNode root(Mapping mapping, Table table, ToIntFunction<String> slotOf) {
    FieldNode root = root(mapping, slotOf);
    root.keySlots = table.key();
    root.keyTimes = TimeSpelling.of(table);
    FieldNode rest = root.at(mapping.rest());
    rest.hasTable = true;
    for (int slot : table.columnsInUse()) {
      if (!rest.mappedSlots.contains(slot)) {
        root.expected.add(slot, table.fields().get(slot).name());
      }
    }
    if (root.outside.containsKey(FieldPath.DELETED)) {
      root.deletions = root.readBefore(table, rest);
    }
    return root;
  }

  /** Wants of {@code before} what the map wants of {@code after}. */
  private Deletions readBefore(Table table, FieldNode rest) {
    int width = table.fields().size();
    Map<Integer, FieldPath> mapped = new HashMap<>();
    mapping.columns().forEach((name, field) -> mapped.put(rest.slotByName.applyAsInt(name), field));
    Deletions.requireKept(mapping, table, mapped);
    List<Integer> fromAfter = new ArrayList<>();
    for (int slot = 0; slot < width; slot++) {
      FieldPath field = mapped.get(slot);
      if (field == null ? !mapping.rest().isEmpty() : Deletions.isInAfter(mapping, field)) {
        fromAfter.add(slot);
        if (field != null) {
          inBefore(field.names()).addSlot(width + slot);
        }
      }
    }
    if (!mapping.rest().isEmpty()) {
      FieldNode before = inBefore(mapping.rest());
      before.isObject = true;
      before.hasTable = true;
      before.slotByName =
          name -> {
            int slot = rest.slotByName.applyAsInt(name);
            return slot < 0 || mapped.containsKey(slot) ? -1 : width + slot;
          };
      before.children.forEach(before::matchByName);
    }
    Deletions deletions = new Deletions(width, fromAfter);
    add(Deletions.operationField(mapping)).addSlot(deletions.operation());
    keySlots = Stream.concat(keySlots.stream(), keySlots.stream().map(at -> width + at)).toList();
    return deletions;
  }

  private FieldNode inBefore(List<String> inAfter) {
    return add(Deletions.inBefore(mapping, inAfter));
  }

  private void addSlot(int slot) {
    slots = Ints.concat(slots, new int[] {slot});
  }

  /** The node of a whole row. {@code slotOf} gives the slot of a column's name, or -1. */
  public static FieldNode root(Mapping mapping, ToIntFunction<String> slotOf) {
    FieldNode root = new FieldNode("", mapping, new ExpectedColumns(mapping), new AtomicInteger());
    FieldNode rest = root.add(new FieldPath(mapping.rest(), false));
    rest.isRest = true;
    Set<Integer> mapped = new HashSet<>();
    mapping
        .columns()
        .forEach(
            (column, field) -> {
              int slot = slotOf.applyAsInt(column);
              if (slot < 0) {
                throw new WinnowException(
                    SqlState.UNDEFINED_COLUMN,
                    "the map names column \"" + column + "\", which the table lacks",
                    "The column comes first: COLUMN = FIELD.");
              }
              Mapping.require(mapped.add(slot), "the map names " + column + " twice");
              FieldNode node = root.add(field);
              node.addSlot(slot);
              if (node.depthInRest == 1
                  && field.names().getLast().equals(column)
                  && mapping.optional().contains(field)) {
                rest.optionalSlots.add(slot);
              }
            });

    int place = 0;
    for (FieldPath field : mapping.fields()) {
      FieldNode node = root.add(field);
      node.condition = place < mapping.where().size() ? 1L << place : 0;
      node.places = new int[] {place++};
    }
    rest.isObject = true;
    rest.slotByName = slotOf;
    rest.mappedSlots = mapped;
    rest.children.forEach(rest::matchByName);
    return root;
  }

  private FieldNode add(FieldPath field) {
    if (field.outside()) {
      return outside.computeIfAbsent(
          field, _ -> new FieldNode(field.toString(), mapping, expected, kept));
    }
    FieldNode node = this;
    for (String name : field.names()) {
      node.isObject = true;
      node = node.children.computeIfAbsent(name, node::inner);
      node.name = new SerializedString(name);
    }
    return node;
  }

  private FieldNode inner(String name) {
    FieldNode child =
        new FieldNode(path.isEmpty() ? name : path + "." + name, mapping, expected, kept);
    child.depthInRest = isRest || (depthInRest > 0 && slots.length == 0) ? depthInRest + 1 : 0;
    return child;
  }

  private void matchByName(String name, FieldNode child) {
    int slot = slotByName.applyAsInt(name);
    child.namesColumn = slot >= 0;
    boolean byName =
        !mappedSlots.contains(slot) || (optionalSlots.contains(slot) && !child.isWanted());
    if (slot >= 0 && byName) {
      child.addSlot(slot);
      child.unknown = false;
    }
  }

  public FieldNode child(String name) {
    FieldNode child = children.get(name);
    if (child == null) {
      child =
          byEachName.isEmpty()
              ? unwanted(name)
              : joined(byEachName.stream().map(each -> each.child(name)).toList());
      matchByName(name, child);
      if (children.size() < MAX_SPELLINGS && name.length() <= MAX_SPELLING_LENGTH) {
        children.put(name, child);
        child.name = new SerializedString(name);
        kept.incrementAndGet();
      }
    }
    return child;
  }

  /** A field that also goes by former names, and so serves whatever wants any of them. */
  FieldNode child(String name, Stream<String> aliases) {
    return joined(
        Stream.concat(
                Stream.of(name),
                aliases.filter(
                    alias -> hasTable || children.containsKey(alias) || !child(name).isWanted()))
            .map(this::child)
            .toList());
  }

  private static FieldNode joined(List<FieldNode> named) {
    List<FieldNode> wanted = named.stream().filter(FieldNode::isWanted).toList();
    FieldNode first = (wanted.isEmpty() ? named : wanted).getFirst();
    if (wanted.size() < 2) {
      return first;
    }
    FieldNode all = new FieldNode(first.path, first.mapping, first.expected, first.kept);
    all.byEachName = wanted;
    all.slots = union(wanted, each -> each.slots);
    all.places = union(wanted, each -> each.places);
    for (FieldNode each : wanted) {
      all.condition |= each.condition;
      all.isObject |= each.isObject;
      all.isRest |= each.isRest;
      List.copyOf(each.children.keySet()).forEach(all::child);
    }
    return all;
  }

  private static int[] union(List<FieldNode> nodes, Function<FieldNode, int[]> numbers) {
    return nodes.stream().map(numbers).flatMapToInt(Arrays::stream).distinct().toArray();
  }

  /** Those of the whole tree. */
  int learntNames() {
    return kept.get();
  }

  /** Those of the whole tree. */
  public ExpectedColumns expected() {
    return expected;
  }

  /**
   * In the root, the node of one of the map's {@linkplain FieldPath#isComputed computed} fields.
   */
  public FieldNode computed(FieldPath field) {
    return Objects.requireNonNull(outside.get(field));
  }

  /** The field that these names lead to. */
  public FieldNode at(List<String> names) {
    FieldNode node = this;
    for (String name : names) {
      node = node.child(name);
    }
    return node;
  }

  /** Whether fields inside it are wanted. */
  public boolean isObject() {
    return isObject;
  }

  /** A field inside this one that no column takes, whatever it is called. */
  FieldNode unwanted(String name) {
    FieldNode child = inner(name);
    child.unknown = mapping.unknownFields() != Mapping.UnknownFields.SKIP;
    return child;
  }

  /** For an object that is also one value, as an amount with its currency is. */
  FieldNode withoutInside() {
    FieldNode value = new FieldNode(path, mapping, expected, kept);
    value.slots = slots;
    value.places = places;
    value.condition = condition;

    return value;
  }

  public List<Integer> slots() {
    return Ints.asList(slots);
  }

  /** In the root: whether a field's value goes into the table's key. */
  public boolean fillsKey(FieldNode field) {
    return field.slots().stream().anyMatch(keySlots::contains);
  }

  public boolean isTested() {
    return condition != 0;
  }

  /** Whether its own value is needed. */
  public boolean takesValue() {
    return slots.length > 0 || condition != 0;
  }

  /** Whether it, or anything inside it, is needed. */
  public boolean isWanted() {
    return isObject || takesValue();
  }
}
