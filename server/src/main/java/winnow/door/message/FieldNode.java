package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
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

  /** Its place among the {@linkplain Mapping#fields fields that the mapping names}, or -1. */
  int place = -1;

  /** The bit of the condition that tests this field, or 0, and the values that meet it. */
  long condition;

  List<byte[]> wanted = List.of();

  /** Whether no column takes it, and the mapping does not skip such fields. */
  boolean unknown;

  /** Whether it is the object whose fields go to the columns of their own names. */
  boolean isRest;

  boolean isObject;

  final Map<String, FieldNode> children = new HashMap<>();

  /** In the root, the fields that lie outside the message's value. */
  final Map<FieldPath, FieldNode> outside = new LinkedHashMap<>();

  private ToIntFunction<String> slotByName = _ -> -1;

  private FieldNode(String path, Mapping mapping) {
    this.path = path;
    this.mapping = mapping;
  }

  /** The node of a whole row of this table. */
  public static FieldNode root(Mapping mapping, Table table) {
    ColumnNames names = new ColumnNames(table);
    boolean strict = mapping.unknownFields() == Mapping.UnknownFields.REJECT;
    return root(
        mapping,
        name -> {
          int column = table.indexOf(CopyReader.columnFor(table, name));
          return column >= 0 || strict ? column : names.find(name);
        });
  }

  /** The node of a whole row. {@code slotOf} gives the slot of a column's name, or -1. */
  public static FieldNode root(Mapping mapping, ToIntFunction<String> slotOf) {
    FieldNode root = new FieldNode("", mapping);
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
              node.slots = Ints.concat(node.slots, new int[] {slot});
            });
    FieldNode rest = root.add(new FieldPath(mapping.rest(), false));
    long bit = 1;
    for (Map.Entry<FieldPath, List<String>> test : mapping.where().entrySet()) {
      FieldNode node = root.add(test.getKey());
      node.condition = bit;
      node.wanted = test.getValue().stream().map(value -> value.getBytes(UTF_8)).toList();
      bit <<= 1;
    }
    int place = 0;
    for (FieldPath field : mapping.fields()) {
      root.add(field).place = place++;
    }
    rest.isObject = true;
    rest.isRest = true;
    rest.slotByName =
        name -> {
          int slot = slotOf.applyAsInt(name);
          return mapped.contains(slot) ? -1 : slot;
        };
    rest.children.forEach(rest::matchByName);
    return root;
  }

  private FieldNode add(FieldPath field) {
    if (field.outside()) {
      return outside.computeIfAbsent(field, _ -> new FieldNode(field.toString(), mapping));
    }
    FieldNode node = this;
    for (String name : field.names()) {
      node.isObject = true;
      node = node.children.computeIfAbsent(name, node::inner);
    }
    return node;
  }

  private FieldNode inner(String name) {
    return new FieldNode(path.isEmpty() ? name : path + "." + name, mapping);
  }

  private void matchByName(String name, FieldNode child) {
    int slot = slotByName.applyAsInt(name);
    if (slot >= 0) {
      child.slots = Ints.concat(child.slots, new int[] {slot});
      child.unknown = false;
    }
  }

  public FieldNode child(String name) {
    FieldNode child = children.get(name);
    if (child == null) {
      child = unwanted(name);
      matchByName(name, child);
      if (children.size() < MAX_SPELLINGS && name.length() <= MAX_SPELLING_LENGTH) {
        children.put(name, child);
      }
    }
    return child;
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
    FieldNode value = new FieldNode(path, mapping);
    value.slots = slots;
    value.place = place;
    value.condition = condition;
    value.wanted = wanted;
    return value;
  }

  public List<Integer> slots() {
    return Ints.asList(slots);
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
