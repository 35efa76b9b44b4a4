package dev.hindsight.functions;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Rewrites a regular expression for Java. It reads XPath's, and what Perl, Java and Rust add to
 * those, since other engines pass patterns to such libraries and users write for them.
 */
final class RegexDialect {
  private static final String NAME_START = "\\p{L}_:";
  private static final String NAME = NAME_START + "\\p{Nd}\\p{M}.\\-\\xB7";
  private static final Pattern INLINE_FLAGS =
      Pattern.compile("\\(\\?([a-zA-Z]*+)(?:-([a-zA-Z]*+))?([:)])");
  private static final Pattern POSIX_CLASS = Pattern.compile("\\[:(\\^?)([a-z]++):]");
  private static final Pattern LARGE_COUNT = Pattern.compile("\\{(\\d{3,}+)(?:,\\d*+)?}[?+]?");
  private static final int MAX_CLASS_DEPTH = 64;
  private static final int MAX_COUNT_DIGITS = 5;

  /** Java prepares the search for a leading word in a time that grows with its length squared. */
  private static final int LONG_PATTERN = 1024;

  /**
   * Matches everywhere, and asks the text for its length. A match can only be stopped from within
   * the text's methods, and repeats or choices of nothing would never call one.
   */
  private static final String CHECKPOINT = "(?=)";

  private final String source;
  private final StringBuilder java = new StringBuilder();

  /** The flags to go back to at the end of each open group. */
  private final Deque<String> outerFlags = new ArrayDeque<>();

  private String flags;
  private int at;

  private RegexDialect(String source, String flags) {
    this.source = source;
    this.flags = flags;
  }

  /**
   * Compiles a pattern.
   *
   * @throws PatternSyntaxException if it or its flags are malformed
   */
  static Pattern compile(String source, String flags) {
    if (!flags.chars().allMatch(flag -> "smixq".indexOf(flag) >= 0)) {
      throw new PatternSyntaxException("the flags are s, m, i, x and q, not " + flags, source, -1);
    }
    int options =
        Pattern.UNICODE_CHARACTER_CLASS | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0);
    String java =
        flags.contains("q") ? Pattern.quote(source) : new RegexDialect(source, flags).rewrite();
    return Pattern.compile(source.length() > LONG_PATTERN ? CHECKPOINT + java : java, options);
  }

  private String rewrite() {
    while (at < source.length()) {
      char next = source.charAt(at++);
      switch (next) {
        case '\\' -> escape();
        case '[' -> characterClass(0);
        case '(' -> openGroup();
        case ')' -> {
          flags = outerFlags.isEmpty() ? flags : outerFlags.pop();
          java.append(CHECKPOINT).append(next);
        }
        case '|' -> java.append(CHECKPOINT).append(next);
        case '{' -> count();
        case '.' -> java.append(flags.contains("s") ? "(?s:.)" : "[^\\n\\r]");
        case '^' -> java.append(flags.contains("m") ? "(?<![^\\n])" : "^");
        case '$' -> java.append(flags.contains("m") ? "(?![^\\n])" : "\\z");
        case ' ', '\t', '\n', '\r' -> java.append(flags.contains("x") ? "" : String.valueOf(next));
        case '#' -> {
          if (flags.contains("x")) {
            at = past("\n");
          } else {
            java.append(next);
          }
        }
        default -> java.append(next);
      }
    }
    return java.toString();
  }

  private void count() {
    Matcher count = LARGE_COUNT.matcher(source).region(at - 1, source.length());
    if (!count.lookingAt() || source.startsWith("\\x", at - 3)) {
      java.append('{');
      return;
    }
    if (count.group(1).length() > MAX_COUNT_DIGITS) {
      throw new PatternSyntaxException("it asks for 100,000 repeats or more", source, at);
    }
    java.append(count.group()).append(CHECKPOINT);
    at = count.end();
  }

  private void openGroup() {
    Matcher inline = INLINE_FLAGS.matcher(source).region(at - 1, source.length());
    if (!inline.lookingAt()) {
      outerFlags.push(flags);
      // Python names a group with (?P<name>.
      java.append(take("?P<") ? "(?<" : "(");
      return;
    }
    if (inline.group(3).equals(":")) {
      outerFlags.push(flags);
    }
    String off = inline.group(2) == null ? "" : inline.group(2);
    String all = flags + inline.group(1);
    flags = "";
    for (String flag : List.of("s", "m", "x")) {
      flags += all.contains(flag) && !off.contains(flag) ? flag : "";
    }
    // Java would take spaces out of classes too.
    java.append(inline.group().replace("x", ""));
    at = inline.end();
  }

  /** {@code [a-z-[aeiou]]} becomes {@code [[a-z]&&[^[[aeiou]]]]}. */
  private void characterClass(int depth) {
    if (depth > MAX_CLASS_DEPTH) {
      throw new PatternSyntaxException("classes nest too deeply", source, at);
    }
    java.append(take("^") ? "[[^" : "[[").append(take("]") ? "\\]" : "");
    while (at < source.length()) {
      Matcher posix = POSIX_CLASS.matcher(source).region(at, source.length());
      if (take("]")) {
        java.append("]]");
        return;
      } else if (take("-[")) {
        java.append("]&&[^");
        characterClass(depth + 1);
      } else if (posix.lookingAt()) {
        java.append(posix.group(1).isEmpty() ? "\\p{" : "\\P{")
            .append(property(posix.group(2)))
            .append('}');
        at = posix.end();
      } else if (take("[")) {
        characterClass(depth + 1);
      } else if (take("\\")) {
        escape();
      } else {
        java.append(source.charAt(at++));
      }
    }
  }

  private void escape() {
    if (at == source.length()) {
      java.append('\\');
      return;
    }
    char letter = source.charAt(at++);
    int start = at;
    java.append(
        switch (letter) {
          case 's' -> "[ \\t-\\r]";
          case 'S' -> "[^ \\t-\\r]";
          case 'i' -> "[" + NAME_START + "]";
          case 'I' -> "[^" + NAME_START + "]";
          case 'c' -> "[" + NAME + "]";
          case 'C' -> "[^" + NAME + "]";
          case 'Q' -> {
            at = past("\\E");
            yield "\\Q" + source.substring(start, at);
          }
          case 'p', 'P' -> {
            int close = take("{") ? source.indexOf('}', at) : -1;
            at = close < 0 ? start : close + 1;
            yield "\\"
                + letter
                + (close < 0 ? "" : "{" + property(source.substring(start + 1, close)) + "}");
          }
          default -> "\\" + letter;
        });
  }

  /**
   * Java's name for a category, a script or a block. XPath's blocks start with Is, as scripts do.
   */
  private static String property(String name) {
    String bare = name.startsWith("Is") ? name.substring(2) : name;
    return isProperty(name) ? name : isProperty("Is" + bare) ? "Is" + bare : "In" + bare;
  }

  private static boolean isProperty(String name) {
    try {
      Pattern.compile("\\p{" + name + "}", Pattern.UNICODE_CHARACTER_CLASS);
      return true;
    } catch (PatternSyntaxException unknown) {
      return false;
    }
  }

  private boolean take(String expected) {
    boolean found = source.startsWith(expected, at);
    at += found ? expected.length() : 0;
    return found;
  }

  /** The place after the next such mark, or the end. */
  private int past(String mark) {
    int found = source.indexOf(mark, at);
    return found < 0 ? source.length() : found + mark.length();
  }
}
