/** The HTTP door: uploads, queries, the console's files and the health checks. */
package winnow.door.http;
