package dev.hindsight.storage;

/** Where a store's segments are read from. */
enum Residence {
  /** Memory or a cache of pages, as {@link SegmentMemory} shares them out. */
  BUDGETED,
  /** Always memory. Whoever fills the store keeps it within a limit of their own. */
  RESIDENT
}
