package io.github.keelwright;

import java.util.concurrent.atomic.AtomicInteger;

/** One run of code that belongs to no transaction: an ordinary request, or the function of {@link Scope#outside}. */
final class Outside implements Place {
  /** Whether it was entered from a request that carries a transaction. */
  final boolean inTicketedRequest;

  /** How many calls of {@link Keelwright#run} that it has made are in progress. */
  final AtomicInteger runs = new AtomicInteger();

  private volatile boolean ended;

  private Outside(Place within) {
    inTicketedRequest = within instanceof Arrival || within instanceof Outside outer && outer.inTicketedRequest;
  }

  static <T, E extends Exception> T run(Scope.Body<T, E> code) throws E {
    var outside = new Outside(CURRENT.get());
    try {
      return outside.enter(code);
    } finally {
      outside.ended = true;
    }
  }

  /** Reports whether a task that this thread submits is surely this code's. A stage may be submitted by any thread, for a transaction that this code began. */
  boolean ownsSubmission() {
    return CURRENT.get() == this || Scope.current().isEmpty() && !ended && runs.get() == 0;
  }
}
