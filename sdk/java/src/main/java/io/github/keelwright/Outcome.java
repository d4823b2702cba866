package io.github.keelwright;

/** What {@link Keelwright#lookup} finds. */
public enum Outcome {
  /** Every service applies its part. */
  COMMITTED,
  /** No service applies its part. */
  ABORTED,
  /** The outcome is no longer kept. It may have been either. */
  EXPIRED
}
