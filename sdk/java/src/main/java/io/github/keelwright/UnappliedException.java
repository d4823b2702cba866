package io.github.keelwright;

import java.util.List;

/** The transaction <b>has committed</b>, but some services did not confirm that, or give their results, in time. */
public final class UnappliedException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final transient Result result;
  private final List<String> services;
  private final boolean expired;

  UnappliedException(String message, Result result, List<String> services, boolean expired) {
    super(message);
    this.result = result;
    this.services = services;
    this.expired = expired;
  }

  /** Returns the transaction's id, and the results that did arrive. */
  public Result result() {
    return result;
  }

  /** Returns the services to pass to {@link Keelwright#await}. */
  public List<String> services() {
    return services;
  }

  /** Reports whether their results are no longer kept. */
  public boolean expired() {
    return expired;
  }
}
