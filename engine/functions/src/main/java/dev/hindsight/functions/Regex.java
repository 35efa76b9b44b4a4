package dev.hindsight.functions;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** REGEX and REPLACE for one pattern. A match that backtracks for long can be stopped. */
final class Regex {
  private final Term source;
  private final Term flags;
  private final RegexDialect.@Nullable Compiled pattern;

  Regex(Term source, Term flags) {
    this.source = source;
    this.flags = flags;
    pattern = Strings.isString(source) && Strings.isString(flags) ? compile(source, flags) : null;
  }

  private static RegexDialect.@Nullable Compiled compile(Term source, Term flags) {
    try {
      return RegexDialect.compile(source.text(), flags.text());
    } catch (PatternSyntaxException malformed) {
      return null;
    }
  }

  boolean isFor(Term otherSource, Term otherFlags) {
    return source.equals(otherSource) && flags.equals(otherFlags);
  }

  static @Nullable Term matches(Row row, Term[] values) {
    Regex regex = row.regex(values[1], values.length > 2 ? values[2] : Strings.EMPTY);
    if (regex.pattern == null || !Strings.isString(values[0])) {
      return null;
    }
    String text = values[0].text();
    return Term.bool(find(watched(regex.pattern.pattern(), text, row), text));
  }

  static @Nullable Term replace(Row row, Term[] values) {
    Regex regex = row.regex(values[1], values.length > 3 ? values[3] : Strings.EMPTY);
    if (regex.pattern == null || !Strings.isString(values[0]) || !Strings.isString(values[2])) {
      return null;
    }
    String text = values[0].text();
    String replacement = values[2].text();
    if (regex.flags.text().contains("q")) {
      replacement = Matcher.quoteReplacement(replacement);
    } else if (!isReplacement(replacement)) {
      return null;
    }
    Matcher matcher = watched(regex.pattern.pattern(), text, row);
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (boolean first = true; find(matcher, text); first = false) {
      // What is left of a match, as after all of "abc" for ".*", is not a second one.
      if (first || matcher.end() > copied) {
        expand(
            replacement,
            matcher,
            regex.pattern.stride(),
            result.append(text, copied, matcher.start()));
        copied = matcher.end();
        row.worksOn(result.length());
      }
    }
    return Strings.like(values[0], result.append(text, copied, text.length()).toString());
  }

  static boolean isReplacement(String text) {
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      if (text.startsWith("${", at) && text.indexOf('}', at) > 0) {
        at = text.indexOf('}', at);
      } else if (next == '\\' || next == '$') {
        String allowed = next == '$' ? "0123456789" : "\\$";
        if (++at == text.length() || allowed.indexOf(text.charAt(at)) < 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Unlike Java's own expansion, a group that does not exist stands for nothing. */
  private static void expand(String replacement, Matcher matcher, int stride, StringBuilder into) {
    int groups = matcher.groupCount() / stride;
    for (int at = 0; at < replacement.length(); at++) {
      char next = replacement.charAt(at);
      if (next != '$') {
        into.append(next == '\\' ? replacement.charAt(++at) : next);
      } else if (replacement.charAt(at + 1) == '{') {
        String name = replacement.substring(at + 2, replacement.indexOf('}', at));
        at += name.length() + 2;
        into.append(Objects.requireNonNullElse(group(matcher, stride, name), ""));
      } else {
        int group = replacement.charAt(++at) - '0';
        for (; at + 1 < replacement.length(); at++) {
          int digit = replacement.charAt(at + 1) - '0';
          if (digit < 0 || digit > 9 || 10 * group + digit > groups) {
            break;
          }
          group = 10 * group + digit;
        }
        if (group <= groups) {
          into.append(Objects.requireNonNullElse(matcher.group(stride * group), ""));
        }
      }
      Strings.checkLength(into.length());
    }
  }

  private static @Nullable String group(Matcher matcher, int stride, String name) {
    Integer number =
        name.matches("[0-9]{1,4}")
            ? Integer.valueOf(stride * Integer.parseInt(name))
            : matcher.namedGroups().get(name);
    return number == null || number > matcher.groupCount() ? null : matcher.group(number);
  }

  /** With transparent bounds, a look-ahead asks for the text's length. */
  private static Matcher watched(Pattern pattern, String text, Row row) {
    return pattern.matcher(new WatchedText(text, row.scope())).useTransparentBounds(true);
  }

  private static boolean find(Matcher matcher, String text) {
    try {
      boolean found = matcher.find();
      // Java also tries the place between the halves of a character beyond U+FFFF.
      while (found
          && matcher.start() < text.length()
          && Character.isLowSurrogate(text.charAt(matcher.start()))) {
        found = matcher.find(matcher.start() + 1);
      }
      return found;
    } catch (StackOverflowError tooDeep) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED, "a regular expression repeats a group too often in one string");
    }
  }

  /** Text that gives the run a chance to stop every so many reads. */
  private static final class WatchedText implements CharSequence {
    private static final int READS_PER_CHECKPOINT = 1 << 14;

    /** Many repeats of nothing may lie between two. */
    private static final int READS_PER_LENGTH = 256;

    private final String text;
    private final Scope scope;
    private int reads;

    WatchedText(String text, Scope scope) {
      this.text = text;
      this.scope = scope;
    }

    @Override
    public char charAt(int index) {
      spend(1);
      return text.charAt(index);
    }

    private void spend(int more) {
      reads += more;
      if (reads >= READS_PER_CHECKPOINT) {
        reads = 0;
        scope.checkpoint();
      }
    }

    @Override
    public int length() {
      spend(READS_PER_LENGTH);
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
