package io.github.keelwright;

/** The function of {@link Keelwright#run}. */
@FunctionalInterface
public interface TransactionFunction {
  /** Makes the transaction's steps, calls and statements. It has 2.7 seconds from the first of them. */
  void run(Transaction transaction) throws Exception;
}
