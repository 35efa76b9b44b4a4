package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.core.ByteWords;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The heads that one loop has lately decoded. A client's requests mostly differ only in their
 * target, length and time, so the other bytes are the key to what Netty made of them the first
 * time. Nothing is kept that could lapse: tokens and rules are checked for every request. Only the
 * loop may call.
 */
final class KnownHeads {
  private static final int MOST_REQUEST_BYTES = 16 << 10;
  private static final int MOST_KEY_BYTES = 4 << 10;
  private static final int PLACE_BITS = 7;
  private static final int MOST_DIGITS = 5;
  private static final byte[] LENGTH_NAME = "content-length: ".getBytes(ISO_8859_1);

  private static final byte[] START_NAME = (RequestHead.START + ": ").getBytes(ISO_8859_1);

  private record Known(long[] key, int keyBytes, RequestFields fields) {}

  private final @Nullable Known[] table = new Known[1 << PLACE_BITS];

  // The request that was last looked at. Its key is empty if it can have none.
  private final byte[] request = new byte[MOST_REQUEST_BYTES + START_NAME.length];
  private final byte[] key = new byte[MOST_REQUEST_BYTES + Long.BYTES];
  private int keyBytes;
  private int declaredBytes;
  private @Nullable String start;
  private String target = "";
  private byte[] targetBytes = {};

  /**
   * The head of the request, if it is known and the buffer holds just that request. The buffer is
   * then left at the body.
   */
  @Nullable RequestHead recall(ByteBuf bytes) {
    int size = bytes.readableBytes();
    int headBytes = 0;
    if (size <= MOST_REQUEST_BYTES) {
      bytes.getBytes(bytes.readerIndex(), request, 0, size);
      headBytes = scan(size);
    }
    if (headBytes == 0) {
      keyBytes = 0;
      return null;
    }
    Known known = table[place()];
    if (known == null || !isKeyOf(known)) {
      return null;
    }
    if (headBytes + Math.max(0, declaredBytes) != size) {
      keyBytes = 0;
      return null;
    }
    bytes.skipBytes(headBytes);
    return new RequestHead(known.fields, target, declaredBytes, start, headBytes, null);
  }

  /** Keeps the head that was last not recalled, if Netty found it framed as it was taken to be. */
  void learn(RequestHead head) {
    if (keyBytes > 0
        && head.fault() == null
        && head.declaredBytes() == declaredBytes
        && Objects.equals(head.start(), start)
        && head.target().equals(target)
        && !head.fields().headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
        && head.fields().keepsAlive()) {
      long[] words = new long[Math.ceilDiv(keyBytes, Long.BYTES)];
      Arrays.setAll(words, word -> ByteWords.get(key, Long.BYTES * word));
      table[place()] = new Known(words, keyBytes, head.fields());
    }
  }

  /** Finds the key and what varies. Gives the size of the head, or 0 if it is unusual. */
  private int scan(int size) {
    int targetStart = ByteWords.indexOf(request, ' ', 0, size) + 1;
    int targetEnd = endOfWord(targetStart, size);
    int line = nextLine(0, size);
    if (targetEnd + 1 >= line || request[targetStart] != '/' || request[targetEnd] != ' ') {
      return 0;
    }
    keyBytes = 0;
    addToKey(0, targetStart);
    if (!Arrays.equals(targetBytes, 0, targetBytes.length, request, targetStart, targetEnd)) {
      targetBytes = Arrays.copyOfRange(request, targetStart, targetEnd);
      target = new String(targetBytes, ISO_8859_1);
    }
    declaredBytes = RequestHead.NO_LENGTH;
    start = null;
    int keyed = targetEnd;
    for (; line < size && request[line] != '\r'; line = nextLine(line, size)) {
      if (request[line - 2] != '\r') {
        return 0;
      }
      boolean isLength = begins(line, LENGTH_NAME);
      if (isLength || begins(line, START_NAME)) {
        int from = line + (isLength ? LENGTH_NAME : START_NAME).length;
        int to = endOfWord(from, size);
        if (to == from
            || to >= size
            || request[to] != '\r'
            || !(isLength ? readLength(from, to) : readStart(from, to))) {
          return 0;
        }
        addToKey(keyed, from);
        keyed = to;
      }
    }
    int end = line + 2;
    if (end > size || request[line + 1] != '\n') {
      return 0;
    }
    addToKey(keyed, end);
    ByteWords.set(key, keyBytes, 0);
    return keyBytes <= MOST_KEY_BYTES ? end : 0;
  }

  private int nextLine(int line, int size) {
    return ByteWords.indexOf(request, '\n', line, size) + 1;
  }

  /** The end of the visible ASCII characters from a place on. */
  private int endOfWord(int from, int size) {
    int end = from;
    while (end < size && request[end] > ' ' && request[end] < Byte.MAX_VALUE) {
      end++;
    }
    return end;
  }

  private boolean begins(int line, byte[] lowerCase) {
    for (int at = 0; at < lowerCase.length; at++) {
      if (AsciiString.toLowerCase((char) request[line + at]) != lowerCase[at]) {
        return false;
      }
    }
    return true;
  }

  /** False unless it is the first length, and a few digits. */
  private boolean readLength(int from, int to) {
    boolean usual = declaredBytes == RequestHead.NO_LENGTH && to - from <= MOST_DIGITS;
    declaredBytes = 0;
    for (int at = from; usual && at < to; at++) {
      usual = request[at] >= '0' && request[at] <= '9';
      declaredBytes = 10 * declaredBytes + request[at] - '0';
    }
    return usual;
  }

  /** False unless it is the first. */
  private boolean readStart(int from, int to) {
    boolean isFirst = start == null;
    start = new String(request, from, to - from, ISO_8859_1);
    return isFirst;
  }

  private void addToKey(int from, int to) {
    System.arraycopy(request, from, key, keyBytes, to - from);
    keyBytes += to - from;
  }

  private int place() {
    long hash = 0;
    for (int at = 0; at < keyBytes; at += Long.BYTES) {
      hash = (Long.rotateLeft(hash, 29) ^ ByteWords.get(key, at)) * 0x9E37_79B9_7F4A_7C15L;
    }
    return (int) (hash >>> (Long.SIZE - PLACE_BITS));
  }

  /** The key may hold another client's token, so the time does not tell where the two differ. */
  private boolean isKeyOf(Known known) {
    long difference = known.keyBytes ^ keyBytes;
    for (int word = 0; word < known.key.length; word++) {
      difference |= known.key[word] ^ ByteWords.get(key, Long.BYTES * word);
    }
    return difference == 0;
  }
}
