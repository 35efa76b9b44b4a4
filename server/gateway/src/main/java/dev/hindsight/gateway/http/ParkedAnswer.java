package dev.hindsight.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.RandomFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one response by way of a file, so that its request can end, and give up its memory, before
 * the client has read it. For the connection's loop.
 */
final class ParkedAnswer extends ChannelOutboundHandlerAdapter {
  /** All that it keeps in memory, while the disk takes the rest. */
  private static final int PIECE_BYTES = 32 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ParkedAnswer.class);

  /** A request that has no room left, in memory or on disk, waits so long for its client. */
  private static final int PATIENCE_SECONDS = 10;

  /** A write whose last byte lies here in the file. */
  private record Mark(long position, ChannelPromise promise) {}

  private final Object client;
  private final Path folder;
  private final Runnable progress;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private @Nullable ChannelHandlerContext place;
  private @Nullable RandomFile file;

  /** What the disk would not take. It follows the file, and the writer waits until it is sent. */
  private @Nullable ByteBuf overflow;

  private @Nullable Future<?> watch;
  private Runnable giveBack = () -> {};
  private long written;
  private long sent;
  private boolean sending;
  private boolean isFull;
  private boolean stalled;
  private boolean ended;

  /** {@code progress} runs whenever the client has taken some. */
  ParkedAnswer(Object client, Path folder, Runnable progress) {
    this.client = client;
    this.folder = folder;
    this.progress = progress;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    place = context;
    Runnable check =
        () -> {
          if (stalled) {
            context.channel().close();
          }
          stalled = overflow != null || (!ended && isFull);
        };
    watch =
        context
            .executor()
            .scheduleWithFixedDelay(check, PATIENCE_SECONDS, PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (overflow == null) {
        store(bytes);
      }
      if (overflow != null) {
        written += bytes.readableBytes();
        overflow.writeBytes(bytes);
      }
      if (!promise.isVoid()) {
        marks.add(new Mark(written, promise));
      }
      charge(context);
    } finally {
      bytes.release();
    }
  }

  private void store(ByteBuf bytes) {
    try {
      if (file == null) {
        file = Spool.createFile(folder);
      }
      while (bytes.isReadable()) {
        byte[] piece =
            ByteBufUtil.getBytes(
                bytes, bytes.readerIndex(), Math.min(PIECE_BYTES, bytes.readableBytes()));
        file.write(written, piece, 0, piece.length);
        bytes.skipBytes(piece.length);
        written += piece.length;
      }
    } catch (IOException _) {
      overflow = Unpooled.buffer(bytes.readableBytes());
    }
  }

  private int overflowBytes() {
    return overflow == null ? 0 : overflow.writerIndex();
  }

  /** Nothing may follow a gap. */
  private void breakOff(ChannelHandlerContext context, IOException failure) {
    LOG.warn("An answer broke off, since it could not wait in {}: {}", folder, failure.toString());
    sending = true;
    IOUtils.closeQuietly(file);
    context.channel().close();
  }

  static boolean hasRoom(Object client, Path folder) {
    return ClientShares.PARKED.hasRoom(client)
        && 4 * ClientShares.PARKED.totalBytes() < folder.toFile().getUsableSpace();
  }

  /** Past its share of the disk, the writer waits until the client has emptied the file. */
  private void charge(ChannelHandlerContext context) {
    giveBack.run();
    giveBack = ClientShares.PARKED.hold(client, written);
    ChannelOutboundBuffer outbound = context.channel().unsafe().outboundBuffer();
    isFull = written > 0 && (overflow != null || !hasRoom(client, folder));
    if (outbound != null) {
      outbound.setUserDefinedWritability(1, !isFull);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (sending || context.isRemoved()) {
      return;
    }
    while (!marks.isEmpty() && marks.element().position <= sent) {
      marks.remove().promise.trySuccess();
    }
    try {
      if (sent < written) {
        sendPiece(context);
      } else if (ended && !context.isRemoved()) {
        context.pipeline().remove(this);
      } else if (written > 0) {
        if (file != null) {
          file.clear();
        }
        empty(context);
      }
    } catch (IOException failure) {
      breakOff(context, failure);
    }
  }

  private void empty(ChannelHandlerContext context) {
    overflow = null;
    written = 0;
    sent = 0;
    charge(context);
  }

  private void sendPiece(ChannelHandlerContext context) throws IOException {
    long inFile = written - overflowBytes() - sent;
    int length = (int) Math.min(PIECE_BYTES, inFile > 0 ? inFile : written - sent);
    ByteBuf piece = context.alloc().ioBuffer(length);
    try {
      if (inFile > 0) {
        byte[] read = new byte[length];
        requireNonNull(file).read(sent, read, 0, length);
        piece.writeBytes(read);
      } else {
        piece.writeBytes(requireNonNull(overflow), length);
      }
    } catch (IOException failure) {
      piece.release();
      throw failure;
    }
    sending = true;
    Runnable goOn =
        () -> {
          sent += length;
          sending = false;
          stalled = false;
          progress.run();
          flush(context);
        };
    context
        .writeAndFlush(piece)
        .addListener(
            write -> {
              if (write.isSuccess()) {
                // Scheduled, so that a quick reader does not keep the loop from its other sockets.
                context.executor().schedule(goOn, 0, TimeUnit.NANOSECONDS);
              } else {
                context.channel().close();
              }
            });
  }

  /** Whether the writer may go on, though the connection still has parts from before it came. */
  boolean takesMore() {
    return !ended && !isFull;
  }

  /** Hears that nothing more will be written. It leaves the connection once all is sent. */
  void end() {
    ended = true;
    if (place != null) {
      flush(place);
    }
  }

  /** The memory that it needs for what is not yet sent. */
  int heldBytes() {
    return sent == written ? 0 : PIECE_BYTES + overflowBytes();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(watch).cancel(false);
    IOUtils.closeQuietly(file);
    empty(context);
    while (!marks.isEmpty()) {
      marks.remove().promise.tryFailure(new ClosedChannelException());
    }
  }
}
