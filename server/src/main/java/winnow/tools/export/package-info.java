/** Writes a query's answer to a file: delimited text, Parquet or a workbook. */
package winnow.tools.export;
