package winnow.base.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name that a type's {@link Codec#tag} is made from, and with it the tags of the types inside
 * it. A sealed type that reaches a disk has one, so that it can be moved or renamed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface StoredAs {
  String value();
}
