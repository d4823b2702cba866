package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Enumeration;

/**
 * Tells each request's thread whether it carries a Keelwright transaction, and adds the receipts to the response if it does.
 * The filter joins nothing by itself. A route joins by wrapping its handler in {@link Scope#join}.
 *
 * <p>A request with a ticket cannot be asynchronous, and its body and its response are held in memory. If a {@link DeclineException}
 * gets this far, it is answered with status 409 and its reason. Any other exception is answered with status 500.
 */
public final class KeelwrightFilter extends HttpFilter {
  private static final long serialVersionUID = 1;

  private final transient Agent agent;

  private KeelwrightFilter(Keelwright keelwright) {
    this.agent = keelwright.agent;
  }

  /**
   * Adds the filter to an application that is starting, ahead of those that it declares.
   *
   * @param keelwright a connection to an agent that has {@code --service} and {@code --postgres}
   */
  public static void install(ServletContext context, Keelwright keelwright) {
    FilterRegistration.Dynamic filter = context.addFilter("keelwright", new KeelwrightFilter(keelwright));
    filter.setAsyncSupported(true);
    filter.addMappingForUrlPatterns(EnumSet.of(DispatcherType.REQUEST, DispatcherType.ASYNC, DispatcherType.ERROR), false, "/*");
  }

  @Override
  protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain chain) throws IOException, ServletException {
    String ticket = request.getHeader(Call.TICKET);
    if (ticket == null) {
      serveOrdinary(request, response, chain);
    } else if (request.getDispatcherType() != DispatcherType.REQUEST) { // an error page sees the ticket again
      chain.doFilter(request, response);
    } else {
      String target = request.getRequestURI() + (request.getQueryString() == null ? "" : "?" + request.getQueryString());
      TraceContext trace = TraceContext.orNull(request.getHeader("traceparent"), request.getHeader("tracestate"));
      serve(new Arrival(agent, ticket, request.getMethod() + " " + target, trace), request, response, chain);
    }
  }

  private static void serveOrdinary(ServletRequest request, ServletResponse response, FilterChain chain) throws IOException, ServletException {
    try {
      Outside.run(true, Scope.body(() -> chain.doFilter(request, response)));
    } catch (IOException | ServletException | RuntimeException e) {
      throw e;
    } catch (Exception undeclared) {
      throw new ServletException(undeclared);
    }
  }

  private static void serve(Arrival arrival, HttpServletRequest request, HttpServletResponse response, FilterChain chain) throws IOException {
    var held = new HeldResponse(response);
    Throwable escaped = null;
    try {
      HttpServletRequest read = withBodyRead(arrival, request);
      if (read != null) {
        arrival.enter(Scope.body(() -> chain.doFilter(new JoinedRequest(read), held)));
      }
      if (read instanceof HeldRequest body && body.refusal() != null) {
        throw body.refusal();
      }
    } catch (Throwable thrown) { // the container would drop the receipts, which tell the caller whether to try again
      escaped = thrown;
    }
    Throwable failure = failure(arrival.scope(), escaped, held.worstStatus());
    boolean declined = escaped != null && KeelwrightException.declines(failure) && !HeldResponse.isServerError(held.worstStatus());
    int status = escaped == null ? held.worstStatus() : declined ? HttpServletResponse.SC_CONFLICT : HttpServletResponse.SC_INTERNAL_SERVER_ERROR;
    JsonNode ended = arrival.scope() == null ? MissingNode.getInstance() : arrival.end(status, failure);

    JsonNode refusal = arrival.refusal();
    if (refusal != null) {
      replace(response, refusal.get("status").asInt(), refusal, refusal.path("body").asText());
    } else if (escaped != null) {
      KeelwrightException.log("a joined request for " + request.getRequestURI(), escaped);
      replace(response, status, ended, declined ? KeelwrightException.worded(failure).path("reason").asText() : arrival.explanation() + "\n");
    } else {
      setHeaders(response, ended);
      held.release();
    }
  }

  /** Reads the body before any of the application does, if it is sealed. It returns null if the request is refused. */
  private static HttpServletRequest withBodyRead(Arrival arrival, HttpServletRequest request) throws IOException {
    Seal seal = Seal.parse(request.getHeader(Seal.HEADER));
    if (seal == null) {
      return request;
    }
    byte[] start = arrival.read(seal, request.getInputStream());
    return start == null ? null : new HeldRequest(request, start);
  }

  /** Returns why a request's work must not be kept, or null. What the handler threw counts, whatever a framework has made of it. */
  private static Throwable failure(Scope scope, Throwable escaped, int status) {
    Throwable failure = scope == null || scope.failure() == null ? escaped : scope.failure();
    if (failure != null && escaped == null && status < HttpServletResponse.SC_BAD_REQUEST && KeelwrightException.declines(failure)) {
      return new IllegalStateException("the handler declined, but its response has the status " + status + ", so its caller would go on: answer with 409");
    }
    return failure;
  }

  private static void replace(HttpServletResponse response, int status, JsonNode withHeaders, String body) throws IOException {
    response.reset();
    setHeaders(response, withHeaders);
    response.setStatus(status);
    response.setContentType("text/plain; charset=utf-8");
    byte[] bytes = body.getBytes(UTF_8);
    response.setContentLength(bytes.length);
    response.getOutputStream().write(bytes);
  }

  private static void setHeaders(HttpServletResponse response, JsonNode reply) {
    reply.path("headers").fields().forEachRemaining(field -> response.setHeader(field.getKey(), field.getValue().asText()));
  }

  /** Hides the ticket and its seal, and refuses to go on in another thread, which would be outside the transaction. */
  private static final class JoinedRequest extends HttpServletRequestWrapper {
    JoinedRequest(HttpServletRequest request) {
      super(request);
    }

    private static boolean isHidden(String header) {
      return Call.TICKET.equalsIgnoreCase(header) || Seal.HEADER.equalsIgnoreCase(header);
    }

    @Override
    public String getHeader(String name) {
      return isHidden(name) ? null : super.getHeader(name);
    }

    @Override
    public Enumeration<String> getHeaders(String name) {
      return isHidden(name) ? Collections.emptyEnumeration() : super.getHeaders(name);
    }

    @Override
    public Enumeration<String> getHeaderNames() {
      var names = Collections.list(super.getHeaderNames());
      names.removeIf(JoinedRequest::isHidden);
      return Collections.enumeration(names);
    }

    @Override
    public boolean isAsyncSupported() {
      return false;
    }

    @Override
    public AsyncContext startAsync() {
      var e = new IllegalStateException("a request that has joined a Keelwright transaction cannot be asynchronous");
      throw Scope.current().map(scope -> scope.fail(e)).orElse(e);
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
      return startAsync();
    }
  }
}
