package dev.hindsight.functions;

import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Rewrites XPath's regular expressions where Java's would read them differently. */
final class XpathRegex {
  private static final String NAME_START = "\\p{L}_:";
  private static final String NAME = NAME_START + "\\p{Nd}\\p{M}.\\-\\xB7";

  private XpathRegex() {}

  /** The pattern, or null if it or its flags are malformed. */
  static @Nullable Pattern compile(String source, String flags) {
    if (!flags.chars().allMatch(flag -> "smixq".indexOf(flag) >= 0)) {
      return null;
    }
    int options = flags.contains("i") ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0;
    try {
      return flags.contains("q")
          ? Pattern.compile(source, options | Pattern.LITERAL)
          : Pattern.compile(rewrite(source, flags), options);
    } catch (PatternSyntaxException malformed) {
      return null;
    }
  }

  private static String rewrite(String source, String flags) {
    StringBuilder java = new StringBuilder();
    boolean lines = flags.contains("m");
    int classDepth = 0;
    for (int at = 0; at < source.length(); at++) {
      char next = source.charAt(at);
      if (source.startsWith("\\p{Is", at) || source.startsWith("\\P{Is", at)) {
        java.append(source, at, at + 3).append("In");
        at += 4;
      } else if (next == '\\' && at + 1 < source.length()) {
        java.append(escape(source.charAt(++at)));
      } else if (next == '[' && classDepth == 0) {
        classDepth = 1;
        java.append("[[");
      } else if (classDepth == 0) {
        java.append(
            switch (next) {
              case '.' -> flags.contains("s") ? "(?s:.)" : "[^\\n\\r]";
              case '^' -> lines ? "(?<![^\\n])" : "^";
              case '$' -> lines ? "(?![^\\n])" : "\\z";
              case ' ', '\t', '\n', '\r' -> flags.contains("x") ? "" : String.valueOf(next);
              default -> String.valueOf(next);
            });
      } else if (source.startsWith("-[", at)) {
        // [a-z-[aeiou]] becomes [[a-z]&&[^[aeiou]]].
        java.append("]&&[^[");
        classDepth++;
        at++;
      } else if (next == ']') {
        java.append(at > 0 && closesSubtraction(source, at) ? "]" : "]]");
        classDepth--;
      } else {
        java.append(next == '&' || next == '[' ? "\\" : "").append(next);
      }
    }
    return java.toString();
  }

  private static boolean closesSubtraction(String source, int at) {
    int backslashes = 0;
    while (at - 2 - backslashes >= 0 && source.charAt(at - 2 - backslashes) == '\\') {
      backslashes++;
    }
    return source.charAt(at - 1) == ']' && backslashes % 2 == 0;
  }

  private static String escape(char letter) {
    return switch (letter) {
      case 'd' -> "\\p{Nd}";
      case 'D' -> "\\P{Nd}";
      case 's' -> "[ \\t\\n\\r]";
      case 'S' -> "[^ \\t\\n\\r]";
      case 'w' -> "[^\\p{P}\\p{Z}\\p{C}]";
      case 'W' -> "[\\p{P}\\p{Z}\\p{C}]";
      case 'i' -> "[" + NAME_START + "]";
      case 'I' -> "[^" + NAME_START + "]";
      case 'c' -> "[" + NAME + "]";
      case 'C' -> "[^" + NAME + "]";
      default -> "\\" + letter;
    };
  }
}
