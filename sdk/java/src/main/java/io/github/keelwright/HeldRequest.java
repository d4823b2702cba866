package io.github.keelwright;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.Part;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A request whose body has been read, to check it against its ticket. The container can then give neither that body
 * nor the parameters and parts in it, so this does.
 */
final class HeldRequest extends HttpServletRequestWrapper {
  private final Input input;
  private BufferedReader reader;
  private List<Part> parts;
  private Map<String, List<String>> fields;

  /** Takes the bytes that have been read from the request's stream. */
  HeldRequest(HttpServletRequest request, byte[] start) throws IOException {
    super(request);
    this.input = new Input(start, request.getInputStream());
  }

  @Override
  public ServletInputStream getInputStream() {
    return input;
  }

  @Override
  public BufferedReader getReader() {
    if (reader == null) {
      reader = new BufferedReader(new InputStreamReader(input, charset()));
    }
    return reader;
  }

  private Charset charset() {
    return getCharacterEncoding() == null ? ISO_8859_1 : Charset.forName(getCharacterEncoding());
  }

  private boolean hasType(String type) {
    return getContentType() != null && getContentType().split(";", 2)[0].strip().equalsIgnoreCase(type);
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    if (!String.valueOf(getContentType()).toLowerCase(Locale.ROOT).startsWith("multipart/")) {
      throw new ServletException("the request has no parts, since its type is not multipart");
    } else if (parts == null) {
      parts = HeldPart.parse(this, input.readAllBytes(), getCharacterEncoding() == null ? UTF_8 : charset());
    }
    return parts;
  }

  @Override
  public Part getPart(String name) throws IOException, ServletException {
    return getParts().stream().filter(part -> part.getName().equals(name)).findFirst().orElse(null);
  }

  @Override
  public String getParameter(String name) {
    String[] values = getParameterValues(name);
    return values == null ? null : values[0];
  }

  @Override
  public String[] getParameterValues(String name) {
    String[] own = super.getParameterValues(name); // of the query, which a forward may change
    var values = new ArrayList<>(own == null ? List.<String>of() : List.of(own));
    values.addAll(fields().getOrDefault(name, List.of()));
    return values.isEmpty() ? null : values.toArray(String[]::new);
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return Collections.enumeration(getParameterMap().keySet());
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    var all = new LinkedHashMap<>(super.getParameterMap());
    fields().keySet().forEach(name -> all.put(name, getParameterValues(name)));
    return Collections.unmodifiableMap(all);
  }

  /** Returns the parameters that are in the body. */
  private Map<String, List<String>> fields() {
    if (fields == null) {
      try {
        fields = readFields();
      } catch (IOException | ServletException e) {
        throw new UncheckedIOException(new IOException("the request's parameters cannot be read", e));
      }
    }
    return fields;
  }

  private Map<String, List<String>> readFields() throws IOException, ServletException {
    var read = new LinkedHashMap<String, List<String>>();
    if (hasType(HeldPart.FORM_DATA) && (parts != null || !input.wasRead)) {
      for (Part part : getParts()) {
        if (part.getSubmittedFileName() == null) {
          String value = new String(part.getInputStream().readAllBytes(), charset());
          read.computeIfAbsent(part.getName(), name -> new ArrayList<>()).add(value);
        }
      }
    } else if (hasType("application/x-www-form-urlencoded") && getMethod().equals("POST") && !input.wasRead) {
      for (String field : new String(input.readAllBytes(), charset()).split("&")) {
        String[] pair = field.split("=", 2);
        if (!pair[0].isEmpty()) {
          String value = pair.length == 1 ? "" : URLDecoder.decode(pair[1], charset());
          read.computeIfAbsent(URLDecoder.decode(pair[0], charset()), name -> new ArrayList<>()).add(value);
        }
      }
    }
    return read;
  }

  private static final class Input extends ServletInputStream {
    private final ByteArrayInputStream start;
    private final ServletInputStream rest;
    private final InputStream whole;
    boolean wasRead;

    Input(byte[] start, ServletInputStream rest) {
      this.start = new ByteArrayInputStream(start);
      this.rest = rest;
      this.whole = new SequenceInputStream(this.start, rest);
    }

    @Override
    public int read() throws IOException {
      wasRead = true;
      return whole.read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      wasRead = true;
      return whole.read(into, offset, length);
    }

    @Override
    public int available() {
      return start.available();
    }

    @Override
    public boolean isFinished() {
      return start.available() == 0 && rest.isFinished();
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void setReadListener(ReadListener listener) {
      throw new IllegalStateException("a request that carries a Keelwright transaction cannot be asynchronous");
    }
  }
}
