package dev.hindsight.rdf;

/**
 * The comment that closes an export of N-Quads. It shows that the export is whole, whatever a proxy
 * makes of a broken connection.
 */
public final class EndMark {
  private EndMark() {}

  /** The whole line, after so many quads. */
  public static String after(long quads) {
    return "# End of " + quads + " quads.\n";
  }

  /** The line that closes an answer of the change stream. */
  public static String ofChanges(long through) {
    return "# End of changes through version " + through + ".\n";
  }
}
