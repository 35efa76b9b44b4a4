package dev.hindsight.bench.driver;

import io.netty.handler.codec.http.HttpResponse;

/** One request, and who hears its outcome. Exactly one of the two outcome methods is called. */
interface Call {
  /** The cause of a failure when the driver stops waiting for a response. */
  String TOO_LATE = "no answer in time";

  /** When it was due, by {@link RealTime#nanos}. */
  long due();

  byte[] form();

  /** The form fields that follow {@link #form}. */
  byte[] fields();

  /** Whether it must be posted, as an update must. */
  boolean isUpdate();

  /** The response is in the first {@code length} bytes, which are reused after the call. */
  void responded(HttpResponse head, byte[] body, int length, long sentNanos);

  void failed(String cause);

  /** It is being sent again, and its outcome is still to come. */
  void resent();
}
