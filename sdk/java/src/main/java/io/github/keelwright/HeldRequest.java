package io.github.keelwright;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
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
import java.io.UnsupportedEncodingException;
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
import java.util.regex.Pattern;

/**
 * A request whose body has been read, to check it against its ticket. The container can then give neither that body
 * nor the parameters and parts in it, so this does. It takes only the forms whose reading is certain, and keeps its
 * refusal of any other, so that the call fails even if the application goes on.
 */
final class HeldRequest extends HttpServletRequestWrapper {
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final Pattern BAD_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

  private final Input input;
  private final Map<String, List<String>> fields = new LinkedHashMap<>();
  private String encoding; // Jetty and Undertow take none once their stream has been taken
  private BufferedReader reader;
  private List<Part> parts;
  private boolean streamIsTaken;
  private boolean fieldsAreRead;
  private UncheckedIOException refusal;

  /** Takes the bytes that have been read from the request's stream. */
  HeldRequest(HttpServletRequest request, byte[] start) throws IOException {
    super(request);
    this.input = new Input(start, request.getInputStream());
  }

  /** Returns why the application was not given the form, or null. */
  UncheckedIOException refusal() {
    return refusal;
  }

  private UncheckedIOException refuse(Exception why) {
    refusal = new UncheckedIOException(new IOException("a joined call's form cannot be read for certain: " + why.getMessage(), why));
    return refusal;
  }

  @Override
  public ServletInputStream getInputStream() {
    streamIsTaken = true;
    return input;
  }

  @Override
  public BufferedReader getReader() {
    if (reader == null) {
      reader = new BufferedReader(new InputStreamReader(getInputStream(), charset(ISO_8859_1)));
    }
    return reader;
  }

  @Override
  public void setCharacterEncoding(String name) throws UnsupportedEncodingException {
    if (reader == null) {
      super.setCharacterEncoding(name);
      encoding = name;
    }
  }

  @Override
  public String getCharacterEncoding() {
    return encoding == null ? super.getCharacterEncoding() : encoding;
  }

  private Charset charset(Charset otherwise) {
    return getCharacterEncoding() == null ? otherwise : Charset.forName(getCharacterEncoding());
  }

  private boolean hasType(String type) {
    return getContentType() != null && getContentType().split(";", 2)[0].strip().equalsIgnoreCase(type);
  }

  /** The tests compare this class with Tomcat. Containers differ in their default charset, and in which methods have forms. */
  private boolean isInTomcat() {
    return getServletContext().getServerInfo().startsWith("Apache Tomcat");
  }

  /** Takes one character for each byte. */
  private String decode(String bytes, Charset charset) throws IOException {
    String text = charset.decode(ISO_8859_1.encode(bytes)).toString();
    if (!isInTomcat() && !UTF_8.equals(charset(null)) && !(text.equals(bytes) && US_ASCII.newEncoder().canEncode(text))) {
      throw new IOException("outside Tomcat it must be in ASCII, or in UTF-8 with the request's encoding set to that");
    }
    return text;
  }

  private void addField(String name, String value) {
    fields.computeIfAbsent(name, key -> new ArrayList<>()).add(value);
  }

  @Override
  public Collection<Part> getParts() throws IOException, ServletException {
    if (refusal != null) {
      throw refusal;
    } else if (!String.valueOf(getContentType()).toLowerCase(Locale.ROOT).startsWith("multipart/")) {
      throw new ServletException("the request has no parts, since its type is not multipart");
    } else if (parts == null) {
      try {
        super.getParts(); // throws IllegalStateException if the servlet takes no parts, or none so large
      } catch (IOException | ServletException drained) {
        // It has found no body.
      }
      try {
        readParts();
      } catch (IOException | IllegalArgumentException e) {
        throw refuse(e);
      }
    }
    return parts;
  }

  private void readParts() throws IOException {
    parts = HeldPart.parse(this, input.readAllBytes(), head -> decode(head, charset(UTF_8)));
    for (Part part : parts) {
      if (part.getSubmittedFileName() != null) {
        continue;
      }
      boolean namesAnother = String.valueOf(part.getContentType()).matches("(?i).*charset=(?!\"?(utf-8|us-ascii)).*");
      if (!isInTomcat() && (namesAnother || part.getName().equals("_charset_"))) {
        throw new IOException("outside Tomcat a field cannot name a charset of its own");
      }
      addField(part.getName(), decode(new String(part.getInputStream().readAllBytes(), ISO_8859_1), charset(ISO_8859_1)));
    }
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
    if (refusal != null) {
      throw refusal;
    } else if (!fieldsAreRead && !streamIsTaken) {
      try {
        if (hasType(HeldPart.FORM_DATA)) {
          getParts();
        } else if (hasType(FORM) && getMethod().equals("POST")) {
          readForm();
        } else if (hasType(FORM) && input.available() > 0 && !isInTomcat()) {
          throw new IOException("outside Tomcat it must be sent by POST");
        }
      } catch (IllegalStateException takesNoParts) {
        // Nor does the container give their fields.
      } catch (IOException | ServletException | IllegalArgumentException e) {
        throw refuse(e);
      }
    }
    fieldsAreRead = true;
    return fields;
  }

  /** Splits and unescapes bytes, and only then decodes them, since a character's second byte may need no escape. */
  private void readForm() throws IOException {
    Charset charset = charset(ISO_8859_1);
    for (String field : new String(input.readAllBytes(), ISO_8859_1).split("&")) {
      String[] pair = field.split("=", 2);
      if (!pair[0].isEmpty()) {
        addField(decode(unescape(pair[0]), charset), pair.length == 1 ? "" : decode(unescape(pair[1]), charset));
      }
    }
  }

  private static String unescape(String text) throws IOException {
    if (BAD_ESCAPE.matcher(text).find()) { // URLDecoder would take a sign for a digit
      throw new IOException("it has a % that is no escape");
    }
    return URLDecoder.decode(text, ISO_8859_1);
  }

  private static final class Input extends ServletInputStream {
    private final ByteArrayInputStream start;
    private final ServletInputStream rest;
    private final InputStream whole;

    Input(byte[] start, ServletInputStream rest) {
      this.start = new ByteArrayInputStream(start);
      this.rest = rest;
      this.whole = new SequenceInputStream(this.start, rest);
    }

    @Override
    public int read() throws IOException {
      return whole.read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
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
