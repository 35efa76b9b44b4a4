package dev.hindsight.core;

/** Stable causes of failure. Clients branch on the name; nodes send the name, never the ordinal. */
public enum ErrorCode {
  BAD_REQUEST(400),
  QUERY_SYNTAX(400),
  BAD_DATA(400),
  UNSUPPORTED(400),
  UNKNOWN_STORE(400),
  LIMIT_EXCEEDED(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  ADDRESS_NOT_ALLOWED(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  NOT_ACCEPTABLE(406),
  CONFLICT(409),
  STANDBY(409),
  REQUEST_TOO_LARGE(413),
  MEMORY_LIMIT(413),
  URI_TOO_LONG(414),
  UNSUPPORTED_MEDIA_TYPE(415),
  OVERLOADED(429),
  CANCELLED(499),
  INTERNAL(500),
  CORRUPT(500),
  TOO_NEW(500),
  SERVICE_FAILED(502),
  NODE_UNREACHABLE(503),
  NOT_READY(503),
  VERSION_GONE(503),
  STORE_UNREACHABLE(503),
  LEDGER_UNREACHABLE(503),
  WRITE_NOT_APPLIED(503),
  WRITE_OUTCOME_UNKNOWN(503),
  DEADLINE(504);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }
}
