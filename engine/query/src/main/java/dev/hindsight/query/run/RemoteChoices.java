package dev.hindsight.query.run;

import java.util.BitSet;
import java.util.regex.Pattern;

/** Finds what an endpoint would choose anew in each answer. */
final class RemoteChoices {
  private static final Pattern CHOOSES =
      Pattern.compile(
          "(?i) (RAND|UUID|STRUUID|LIMIT|OFFSET|SAMPLE|GROUP_CONCAT) "
              + "|/path#search> " // Which path gets which number is the endpoint's choice.
              + "|[#:](rand|rnd|uuid|struuid)> \\(\\)? ");

  private static final Pattern CLOCK =
      Pattern.compile("(?i)NOW|<.*[#:](now|nowtz|current-(date|time|dateTime))>");

  private RemoteChoices() {}

  /** For a body with spaces between its tokens, and without its strings. */
  static boolean areIn(String body) {
    return CHOOSES.matcher(body).find() || bindsTheTime(body);
  }

  /** A filter on the time is no choice: between two requests, the data may change as well. */
  private static boolean bindsTheTime(String body) {
    BitSet timedAtDepth = new BitSet();
    int depth = 0;
    for (String token : body.split(" ", -1)) {
      if (token.equals("(")) {
        timedAtDepth.clear(++depth);
      } else if (token.equals(")")) {
        depth--;
      } else if (token.equalsIgnoreCase("AS") && timedAtDepth.get(depth)) {
        return true;
      } else if (CLOCK.matcher(token).matches()) {
        timedAtDepth.set(0, depth + 1);
      }
    }
    return false;
  }
}
