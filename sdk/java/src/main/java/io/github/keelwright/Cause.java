package io.github.keelwright;

import java.util.Locale;

/** Why a transaction was aborted or refused, or a call failed. */
public enum Cause {
  /** A service said no. */
  DECLINED,
  /** It lost a race for a lock, and may be tried again. */
  CONFLICT,
  /** Too many transactions want the same data. */
  CONTENDED,
  /** A handler or the client's function threw, or a database failed. */
  FAILED,
  /** A service did not answer in time. */
  TIMEOUT,
  /** A service, the cluster or the agent could not be reached. */
  UNREACHABLE,
  /** There is too much work in progress. */
  BUSY,
  /** Too few acceptors are available. */
  NO_QUORUM,
  /** The transaction was too old for a service to accept. */
  STALE,
  /** Its client gave it up, or nobody was driving it. */
  ABANDONED,
  /** A cause that this version of the library does not know. */
  OTHER;

  /** Returns the name that the agent and the logs use, such as {@code no-quorum}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static Cause of(String name) {
    for (Cause cause : values()) {
      if (cause.toString().equals(name)) {
        return cause;
      }
    }
    return OTHER;
  }
}
