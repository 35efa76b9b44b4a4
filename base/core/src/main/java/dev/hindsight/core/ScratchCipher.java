package dev.hindsight.core;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts a scratch file, with AES in counter mode and a key that only this process's memory has.
 * So a request leaves nothing readable on a disk where its data does not belong, even after a
 * crash. For one thread at a time.
 */
public final class ScratchCipher {
  static final int NONCE_BYTES = 8;

  private static final int BLOCK_BYTES = 16;

  /**
   * The JVM uses the processor's AES instructions only after many calls, however long each is. So a
   * process takes its first steps a block at a time.
   */
  private static final AtomicInteger SHORT_STEPS_LEFT = new AtomicInteger(60_000);

  private static final int STEP_BYTES = 2 << 10;

  private static final String FOLDER_MARK = "-" + HexFormat.of().formatHex(random(8));
  private static final SecretKeySpec KEY = new SecretKeySpec(random(BLOCK_BYTES), "AES");

  private final Cipher cipher;
  private final byte[] counter;

  /** A nonce must serve for one content only. */
  ScratchCipher(byte[] nonce) {
    counter = Arrays.copyOf(nonce, BLOCK_BYTES);
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Names a folder in which every {@link RandomFile} is encrypted, and ends with this process. */
  public static Path folder(Path parent, String prefix) {
    return parent.resolve(prefix + FOLDER_MARK);
  }

  static boolean covers(Path file) {
    return file.toString().contains(FOLDER_MARK);
  }

  static byte[] random(int length) {
    byte[] bytes = new byte[length];
    new SecureRandom().nextBytes(bytes);
    return bytes;
  }

  /** Encrypts, or decrypts, the bytes that belong at a position of the file. */
  void apply(long position, byte[] from, int fromOffset, int length, byte[] to, int toOffset) {
    ByteBuffer.wrap(counter).putLong(NONCE_BYTES, position / BLOCK_BYTES);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, KEY, new IvParameterSpec(counter));
      cipher.update(new byte[(int) (position % BLOCK_BYTES)]);
      for (int at = 0, step; at < length; at += step) {
        step =
            SHORT_STEPS_LEFT.get() > 0 && SHORT_STEPS_LEFT.decrementAndGet() > 0
                ? BLOCK_BYTES
                : STEP_BYTES;
        cipher.update(from, fromOffset + at, Math.min(step, length - at), to, toOffset + at);
      }
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
