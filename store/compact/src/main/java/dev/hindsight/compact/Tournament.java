package dev.hindsight.compact;

/** Finds the least of some numbers again and again, as each is replaced: a tree of losers. */
final class Tournament {
  /** The number of a player that has left. */
  static final long OUT = Long.MAX_VALUE;

  /** By node, who lost there and with what number. Node 0 has the winner. */
  private final int[] players;

  private final long[] numbers;

  /** It takes each player's first number. None is negative, and there is at least one. */
  Tournament(long[] first) {
    players = new int[first.length];
    numbers = new long[first.length];
    players[0] = play(1, first);
    numbers[0] = first[players[0]];
  }

  private int play(int node, long[] first) {
    if (node >= first.length) {
      return node - first.length;
    }
    int left = play(2 * node, first);
    int right = play(2 * node + 1, first);
    players[node] = first[left] <= first[right] ? right : left;
    numbers[node] = first[players[node]];
    return left + right - players[node];
  }

  int winner() {
    return players[0];
  }

  long least() {
    return numbers[0];
  }

  /** The least number but the winner's. */
  long second() {
    long second = OUT;
    for (int node = (players[0] + players.length) >>> 1; node > 0; node >>>= 1) {
      second = Math.min(second, numbers[node]);
    }
    return second;
  }

  /** Gives the winner its next number. Who then wins cannot be predicted, so it has no branch. */
  void replace(long next) {
    int player = players[0];
    long number = next;
    for (int node = (player + players.length) >>> 1; node > 0; node >>>= 1) {
      long loses = (numbers[node] - number) >> 63;
      long numberSwap = (numbers[node] ^ number) & loses;
      int playerSwap = (players[node] ^ player) & (int) loses;
      numbers[node] ^= numberSwap;
      players[node] ^= playerSwap;
      number ^= numberSwap;
      player ^= playerSwap;
    }
    players[0] = player;
    numbers[0] = number;
  }
}
