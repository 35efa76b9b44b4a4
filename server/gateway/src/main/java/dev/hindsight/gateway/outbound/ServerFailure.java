package dev.hindsight.gateway.outbound;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.function.UnaryOperator;

/**
 * A failure that is another server's. The gateway's own words are kept apart from any that the
 * server has chosen, which may hold a credential or a store's data.
 */
public final class ServerFailure extends HindsightException {
  private final String ownWords;
  private final String quote;

  private ServerFailure(ErrorCode code, String ownWords, String quote) {
    super(code, quote.isEmpty() ? ownWords : ownWords + ": " + quote);
    this.ownWords = ownWords;
    this.quote = quote;
  }

  /**
   * One that quotes nothing.
   *
   * @param address the one that a user has given, and never one that it redirects to
   * @param why has no text of the server's
   */
  public static ServerFailure of(String address, String why) {
    return new ServerFailure(ErrorCode.SERVICE_FAILED, "<" + address + "> failed: " + why, "");
  }

  /** The same, followed by a text that may be the server's. */
  public ServerFailure quoting(String text) {
    return new ServerFailure(code(), ownWords, text);
  }

  /** The same under another code. */
  public ServerFailure as(ErrorCode other) {
    return new ServerFailure(other, ownWords, quote);
  }

  ServerFailure withQuote(UnaryOperator<String> change) {
    return quoting(change.apply(quote));
  }

  /** The message without its quote. */
  public String ownWords() {
    return ownWords;
  }
}
