package dev.hindsight.faults.load;

/** The clients that can run beside the usual mix, by the names that the command line takes. */
public enum Client {
  GRAPHS,
  TOKENS,
  RIGHTS,
  CANCELS,
  HOMES,
  WRITERS
}
