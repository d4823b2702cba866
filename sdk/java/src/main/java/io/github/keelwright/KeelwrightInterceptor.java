package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Objects;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;

/**
 * Has the requests of Spring's {@code RestTemplate} join the transaction inside a {@link Scope}. A joined
 * request that gets no receipts throws a {@link CallException}.
 *
 * <p>Make it the last interceptor. It signs the path and query as it sees them, and Spring skips any
 * later interceptor when a request is sent again to find its replica.
 */
public final class KeelwrightInterceptor implements ClientHttpRequestInterceptor {
  private final String service;

  /** Takes the name of the service that the requests go to. */
  public KeelwrightInterceptor(String service) {
    this.service = Objects.requireNonNull(service, "service");
  }

  @Override
  public ClientHttpResponse intercept(HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    Scope scope = Scope.current().orElse(null);
    if (scope == null) {
      return execution.execute(request, body);
    }
    var call = new Call(scope, service, String.valueOf(request.getMethod()), request.getURI());
    call.addHeaders(request.getHeaders()::set);
    while (true) {
      ClientHttpResponse response;
      try {
        response = execution.execute(request, body);
      } catch (IOException | RuntimeException e) {
        throw call.failed(e);
      }
      try {
        String receipts = response.getHeaders().getFirst(Call.RECEIPTS);
        if (receipts != null) {
          call.received(receipts);
          return withoutReceipts(response);
        }
        call.missed(response.getHeaders().getFirst(Call.REFUSAL), describe(response));
      } catch (RuntimeException e) {
        response.close();
        throw e;
      }
      response.close();
    }
  }

  private static ClientHttpResponse withoutReceipts(ClientHttpResponse response) {
    try {
      response.getHeaders().remove(Call.RECEIPTS);
    } catch (UnsupportedOperationException readOnly) {
      // Some request factories allow no change. The receipts are of no use to anybody else.
    }
    return response;
  }

  private static String describe(ClientHttpResponse response) {
    try {
      return "a response with no receipts: " + new String(response.getBody().readNBytes(Call.DETAIL_BYTES), UTF_8);
    } catch (IOException e) {
      return e.toString();
    }
  }
}
