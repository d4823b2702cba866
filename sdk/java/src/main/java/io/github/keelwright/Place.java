package io.github.keelwright;

/**
 * Where a thread's statements and calls belong: in a transaction, outside any, or in a joined request that is not in its
 * handler. A thread has a place only while it runs a function that was given one, and with none its statements and calls fail.
 */
sealed interface Place permits Scope, Arrival, Outside {
  /** It is not inherited, since a pool's thread would keep the place of whoever made it. */
  ThreadLocal<Place> CURRENT = new ThreadLocal<>();

  /** Calls a function with this as the thread's place. */
  default <T, E extends Exception> T enter(Scope.Body<T, E> body) throws E {
    Place before = CURRENT.get();
    CURRENT.set(this);
    try {
      return body.call();
    } finally {
      CURRENT.set(before);
    }
  }

  /** Returns this thread's scope, or null if it is outside. It throws if nobody has said which. */
  static Scope scopeOrOutside() {
    Place place = CURRENT.get();
    if (place == null) {
      throw new IllegalStateException("nothing was done, since this thread is neither in a Keelwright transaction nor known to be outside one: "
          + "for work that a transaction or a request hands to another thread, use Scope.propagating(executor); for a servlet, call "
          + "KeelwrightFilter.install; and put work that belongs to no transaction in Scope.outside");
    } else if (place instanceof Arrival arrival) {
      throw arrival.fail(new IllegalStateException("nothing was done, since this request belongs to a Keelwright transaction and this code is not in its handler: "
          + "wrap the handler in Scope.join, and put what a filter does whatever the outcome in Scope.outside"));
    } else if (place instanceof Outside outside) {
      outside.checkNotInRun();
    }
    return place instanceof Scope scope ? scope : null;
  }
}
