package winnow.cluster.ledger.catalog;

import winnow.base.row.Field;
import winnow.base.row.Type;

/** A column as it is in bytes that must never change: those of digests, and of old views. */
public record OldField(String name, Type type, boolean notNull) {
  public static OldField of(Field field) {
    return new OldField(field.nameInUse(), field.type(), field.notNull());
  }

  Field current() {
    return new Field(name, type, notNull);
  }
}
