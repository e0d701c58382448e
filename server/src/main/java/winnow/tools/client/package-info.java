/** What the commands share: a connection that fails over, files that appear whole, and progress. */
package winnow.tools.client;
