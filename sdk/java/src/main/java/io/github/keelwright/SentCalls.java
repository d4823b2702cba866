package io.github.keelwright;

import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The calls that a scope has sent. A future is not told of a timeout on {@code allOf}, or that it has lost in {@code anyOf}.
 * So a call whose future nobody has joined may have been given up, and the same request beside it may be its repeat.
 */
final class SentCalls {
  private record Sent(String service, String method, URI uri, ByteBuffer body) {}

  private final Map<Sent, Queue<Call>> calls = new ConcurrentHashMap<>();

  void add(Call call, String service, String method, URI uri, byte[] body) {
    calls.computeIfAbsent(new Sent(service, method, uri, ByteBuffer.wrap(body)), sent -> new ConcurrentLinkedQueue<>()).add(call);
  }

  /** Fails the scope if a request may count twice where it was meant once. */
  void check(Scope scope) {
    calls.forEach((sent, same) -> {
      if (same.size() > 1 && !same.stream().allMatch(call -> call.taken)) {
        scope.fail(new CallException(sent.service, Cause.FAILED, "the same request was sent twice, and one may have been given up, as after a timeout on allOf: "
            + "if both should count, call join() on the future of each"));
      }
    });
  }
}
