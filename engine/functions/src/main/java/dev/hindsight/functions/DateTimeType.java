package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** XML Schema's types of date and time. */
enum DateTimeType {
  DATE_TIME("dateTime", "Y-M-DTh:m:s"),
  DATE("date", "Y-M-D"),
  YEAR_MONTH("gYearMonth", "Y-M"),
  YEAR("gYear", "Y"),
  TIME("time", "h:m:s"),
  MONTH_DAY("gMonthDay", "--M-D"),
  MONTH("gMonth", "--M"),
  DAY("gDay", "---D");

  /** A dateTime that must state its time zone. */
  static final String STAMP = TermKind.XSD + "dateTimeStamp";

  private static final String FIELDS = "YMDhms";
  private static final Map<String, DateTimeType> BY_DATATYPE = new HashMap<>();

  static {
    BY_DATATYPE.put(STAMP, DATE_TIME);
    for (DateTimeType type : values()) {
      BY_DATATYPE.put(type.datatype, type);
    }
  }

  final String datatype;

  /** How a value is written, before its time zone. Each of {@code YMDhms} stands for a field. */
  final String layout;

  DateTimeType(String name, String layout) {
    datatype = TermKind.XSD + name;
    this.layout = layout;
  }

  static @Nullable DateTimeType named(@Nullable String datatype) {
    return BY_DATATYPE.get(datatype);
  }

  static @Nullable DateTimeType of(Term term) {
    return switch (term.kind()) {
      case DATE_TIME -> DATE_TIME;
      case DATE -> DATE;
      case TYPED -> named(term.datatype());
      default -> null;
    };
  }

  /** A field's place from the year down to the second, or -1 for punctuation. */
  static int fieldIndex(char mark) {
    return FIELDS.indexOf(mark);
  }

  boolean has(char field) {
    return layout.indexOf(field) >= 0;
  }

  boolean castsTo(DateTimeType target) {
    return (this == DATE && target == DATE_TIME)
        || FIELDS.chars().allMatch(field -> has((char) field) || !target.has((char) field));
  }
}
