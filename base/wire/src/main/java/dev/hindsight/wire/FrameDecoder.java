package dev.hindsight.wire;

import dev.hindsight.core.Decoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.IntConsumer;

/** Cuts a connection's input into frames. After one bad header it discards everything. */
final class FrameDecoder extends ByteToMessageDecoder {
  /** The first frame is a greeting, so a stranger cannot make a node buffer more than this. */
  static final int MAX_FIRST_BODY_BYTES = 1024;

  private static final Frame.Kind[] KINDS = Frame.Kind.values();

  private final IntConsumer onInput;
  private int limit = MAX_FIRST_BODY_BYTES;
  private boolean broken;

  /** The consumer hears the size of every read, whether or not it ends a frame. */
  FrameDecoder(IntConsumer onInput) {
    this.onInput = onInput;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    onInput.accept(((ByteBuf) message).readableBytes());
    super.channelRead(context, message);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (broken) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < Frame.HEADER_BYTES) {
      return;
    }
    int start = input.readerIndex();
    int length = input.getInt(start);
    int kind = input.getUnsignedByte(start + 4);
    if (length < 0 || length > limit || kind >= KINDS.length) {
      broken = true;
      throw Decoder.malformed("frame header");
    }
    if (input.readableBytes() < Frame.HEADER_BYTES + length) {
      return;
    }
    byte[] body = new byte[length];
    frames.add(
        new Frame(KINDS[kind], input.getUnsignedByte(start + 5), input.getInt(start + 6), body));
    input.skipBytes(Frame.HEADER_BYTES).readBytes(body);
    limit = Network.MAX_MESSAGE_BYTES;
  }
}
