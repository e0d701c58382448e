/** Reads the schema files, which give each field and case its number. */
package winnow.base.wire.schema;
