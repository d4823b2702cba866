package io.github.keelwright;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One run of code that belongs to no transaction: an ordinary request, or the function of {@link Scope#outside}. */
final class Outside implements Place {
  /** Whether it was entered from a request that carries a transaction. */
  final boolean inTicketedRequest;

  /** The tries of its calls of {@link Keelwright#run} whose function is running. */
  final Set<Scope> tries = ConcurrentHashMap.newKeySet();

  final boolean isRequest;
  private volatile boolean ended;

  private Outside(Place within, boolean isRequest) {
    this.inTicketedRequest = within instanceof Arrival || within instanceof Outside outer && outer.inTicketedRequest;
    this.isRequest = isRequest;
  }

  static <T, E extends Exception> T run(boolean isRequest, Scope.Body<T, E> code) throws E {
    var outside = new Outside(CURRENT.get(), isRequest);
    try {
      return outside.enter(code);
    } finally {
      outside.ended = true;
    }
  }

  /** Puts a thread that has no place outside until {@link #end}, for a framework that does not start within one function. */
  static Outside begin() {
    var outside = new Outside(null, false);
    CURRENT.set(outside);
    return outside;
  }

  void end() {
    ended = true;
    if (CURRENT.get() == this) {
      CURRENT.remove();
    }
  }

  /** Reports whether a task that this thread submits is surely this code's. A stage may be submitted by any thread, for a transaction that this code began. */
  boolean ownsSubmission() {
    return CURRENT.get() == this || Scope.current().isEmpty() && !ended && tries.isEmpty();
  }

  /** Refuses a request's other threads while it is in the middle of run, since they may be working for the function. */
  void checkNotInRun() {
    List<Scope> running = List.copyOf(tries);
    if (isRequest && !running.isEmpty()) {
      var refusal = new IllegalStateException("nothing was done, since this thread works for a request that is in the middle of run: "
          + "call Scope.propagating inside the function, or use Scope.outside for work that should commit by itself");
      running.forEach(scope -> scope.fail(refusal));
      throw refusal;
    }
  }
}
