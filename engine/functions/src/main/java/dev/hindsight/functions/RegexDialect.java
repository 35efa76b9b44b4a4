package dev.hindsight.functions;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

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

  /** Among the flags where Perl's {@code (?x)} allows comments. XPath's flag x does not. */
  private static final String COMMENTS = "#";

  private static final int MAX_CLASS_DEPTH = 64;
  private static final int MAX_COUNT_DIGITS = 5;

  /** Java prepares the search for a leading word in a time that grows with its length squared. */
  private static final int LONG_PATTERN = 1024;

  /**
   * Matches everywhere, and asks the text for its length. A match can only be stopped from within
   * the text's methods, and repeats or choices of nothing would never call one.
   */
  private static final String CHECKPOINT = "(?=)";

  /** Java's flag i makes these match any letter that has a case. XPath's leaves them alone. */
  private static final Pattern CASED_CATEGORY = Pattern.compile("\\\\[pP]\\{L[ult]}");

  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\[1-9]");
  private static final Pattern UNNUMBERED_GROUP = Pattern.compile("\\?(?:[=!>]|<[=!])");

  /** A pattern, whose group {@code stride * n} is the source's group {@code n}. */
  record Compiled(Pattern pattern, int stride) {}

  /** What holds again after a group's end, and what is written there. */
  private record OpenGroup(String outerFlags, String end) {}

  /** What matches one character: a class in brackets, or else a group. */
  private record Members(String java) {
    boolean isClass() {
      return java.startsWith("[");
    }

    Members and(Members other, boolean in) {
      return new Members(
          isClass() && other.isClass()
              ? "[" + java + "&&[" + (in ? "" : "^") + other.java + "]]"
              : "(?:(?" + (in ? "=" : "!") + other.java + ")" + java + ")");
    }
  }

  private final String source;
  private final StringBuilder java = new StringBuilder();

  private final Deque<OpenGroup> open = new ArrayDeque<>();

  /**
   * In XPath a reference to a group that took no part matches nothing, and in Java it fails. So
   * where there are references, an empty group before each group tells whether it took part.
   */
  private final boolean marksGroups;

  private int groups;

  private String flags;
  private int at;

  private RegexDialect(String source, String flags) {
    this.source = source;
    this.flags = flags;
    marksGroups = !flags.contains("q") && BACK_REFERENCE.matcher(source).find();
  }

  /**
   * Compiles a pattern.
   *
   * @throws PatternSyntaxException if it or its flags are malformed
   */
  static Compiled compile(String source, String flags) {
    if (!flags.chars().allMatch(flag -> "smixq".indexOf(flag) >= 0)) {
      throw new PatternSyntaxException("the flags are s, m, i, x and q, not " + flags, source, -1);
    }
    int options =
        Pattern.UNICODE_CHARACTER_CLASS | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0);
    RegexDialect dialect = new RegexDialect(source, flags);
    String java = flags.contains("q") ? Pattern.quote(source) : dialect.rewrite();
    return new Compiled(
        Pattern.compile(source.length() > LONG_PATTERN ? CHECKPOINT + java : java, options),
        dialect.marksGroups ? 2 : 1);
  }

  private String rewrite() {
    while (at < source.length()) {
      char next = source.charAt(at++);
      switch (next) {
        case '\\' -> java.append(isDigitAhead(1) ? backReference() : escape());
        case '[' -> java.append(characterClass(0).java);
        case '(' -> openGroup();
        case ')' -> {
          OpenGroup group = open.isEmpty() ? new OpenGroup(flags, ")") : open.pop();
          flags = group.outerFlags;
          java.append(CHECKPOINT).append(group.end);
        }
        case '|' -> java.append(CHECKPOINT).append(next);
        case '{' -> count();
        case '.' -> java.append(flags.contains("s") ? "(?s:.)" : "[^\\n\\r]");
        case '^' -> java.append(flags.contains("m") ? "(?<![^\\n])" : "^");
        case '$' -> java.append(flags.contains("m") ? "(?![^\\n])" : "\\z");
        case ' ', '\t', '\n', '\r' -> java.append(flags.contains("x") ? "" : String.valueOf(next));
        case '#' -> {
          if (flags.contains(COMMENTS)) {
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
      boolean numbered = !UNNUMBERED_GROUP.matcher(source).region(at, source.length()).lookingAt();
      groups += numbered ? 1 : 0;
      open.push(new OpenGroup(flags, numbered && marksGroups ? "))" : ")"));
      java.append(numbered && marksGroups ? "(?:()" : "");
      // Python names a group with (?P<name>.
      java.append(take("?P<") ? "(?<" : "(");
      return;
    }
    if (inline.group(3).equals(":")) {
      open.push(new OpenGroup(flags, ")"));
    }
    String off = inline.group(2) == null ? "" : inline.group(2);
    String all = flags + inline.group(1).replace("x", "x" + COMMENTS);
    flags = "";
    for (String flag : List.of("s", "m", "x", "i")) {
      flags += all.contains(flag) && !off.contains(flag) ? flag : "";
    }
    flags += flags.contains("x") && all.contains(COMMENTS) ? COMMENTS : "";
    // Java would take spaces out of classes too.
    java.append(inline.group().replace("x", ""));
    at = inline.end();
  }

  /** {@code [a-z-[aeiou]]} becomes {@code [[a-z]&&[^[aeiou]]]}. */
  private Members characterClass(int depth) {
    if (depth > MAX_CLASS_DEPTH) {
      throw new PatternSyntaxException("classes nest too deeply", source, at);
    }
    Members members = listed(depth);
    while (!take("]")) {
      boolean intersects = take("&&[");
      if (!intersects && !take("-[")) {
        throw new PatternSyntaxException("a class is not closed", source, at);
      }
      members = members.and(characterClass(depth + 1), intersects);
    }
    return members;
  }

  /** The members of a class, up to its end or to a class that narrows it. */
  private Members listed(int depth) {
    boolean negated = take("^");
    StringBuilder plain = new StringBuilder(take("]") ? "\\]" : "");
    List<String> others = new ArrayList<>();
    while (at < source.length()
        && Stream.of("]", "-[", "&&[").noneMatch(end -> source.startsWith(end, at))) {
      String member = member(depth);
      if (member.startsWith("(?")) {
        others.add(member);
      } else {
        plain.append(member);
      }
    }
    if (others.isEmpty()) {
      return new Members((negated ? "[^" : "[") + plain + "]");
    }
    if (!plain.isEmpty()) {
      others.add("[" + plain + "]");
    }
    return new Members("(?:(?" + (negated ? "!" : "=") + String.join("|", others) + ")(?s:.))");
  }

  private String member(int depth) {
    Matcher posix = POSIX_CLASS.matcher(source).region(at, source.length());
    if (posix.lookingAt()) {
      at = posix.end();
      return (posix.group(1).isEmpty() ? "\\p{" : "\\P{") + property(posix.group(2)) + "}";
    }
    char next = source.charAt(at++);
    return switch (next) {
      case '[' -> characterClass(depth + 1).java;
      case '\\' -> escape();
      case '&', '^' -> "\\" + next;
      default -> String.valueOf(next);
    };
  }

  private boolean isDigitAhead(int least) {
    return at < source.length() && source.charAt(at) >= '0' + least && source.charAt(at) <= '9';
  }

  /** It takes as many digits as name a group before it. */
  private String backReference() {
    int group = source.charAt(at++) - '0';
    while (isDigitAhead(0) && 10L * group + source.charAt(at) - '0' <= groups) {
      group = 10 * group + source.charAt(at++) - '0';
    }
    if (group > groups) {
      throw new PatternSyntaxException(
          "no group " + group + " comes before \\" + group, source, at);
    }
    return "(?:\\" + 2 * group + "|(?!\\" + (2 * group - 1) + ")" + CHECKPOINT + ")";
  }

  private String escape() {
    if (at == source.length()) {
      return "\\";
    }
    char letter = source.charAt(at++);
    int start = at;
    return switch (letter) {
      case 's' -> "[ \\t\\n\\r]";
      case 'S' -> "[^ \\t\\n\\r]";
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
        String java =
            "\\"
                + letter
                + (close < 0 ? "" : "{" + property(source.substring(start + 1, close)) + "}");
        yield flags.contains("i") && CASED_CATEGORY.matcher(java).matches()
            ? "(?-i:" + java + ")"
            : java;
      }
      default -> "\\" + letter;
    };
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
