package io.github.keelwright;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.Part;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One part of a {@link HeldRequest}, as RFC 7578 has them. */
final class HeldPart implements Part {
  static final String FORM_DATA = "multipart/form-data";

  /** A parameter of a header, whose value may be in quotes. */
  private static final Pattern PARAMETER =
      Pattern.compile(";\\s*([^=;\\s]+)\\s*=\\s*(?:\"((?:[^\"\\\\]|\\\\.)*+)\"|([^;\\s]*))");

  /** An encoded word of RFC 2047, in which Spring can send a file's name, and any space that parts it from the next. */
  private static final Pattern WORD =
      Pattern.compile("(?<!\\S)=\\?([\\w-]+)\\?([BQ])\\?([^?\\s]*)\\?=(?:\\s+(?==\\?))?");

  private final ServletContext application;
  private final Map<String, List<String>> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final byte[] content;

  private HeldPart(ServletContext application, String head, byte[] content) {
    this.application = application;
    this.content = content;
    for (String line : head.split("\r\n(?![ \t])")) {
      String[] header = line.split(":", 2);
      if (header.length == 2) {
        headers.computeIfAbsent(header[0].strip(), name -> new ArrayList<>()).add(header[1].strip());
      }
    }
  }

  /** Splits a request's body. The charset is that of the parts' headers. */
  static List<Part> parse(ServletRequest request, byte[] body, Charset charset) throws IOException {
    if (body.length == 0) {
      return List.of();
    }
    String boundary = parameter(request.getContentType(), "boundary");
    String text = "\r\n" + new String(body, ISO_8859_1); // which has one character for each byte
    String[] pieces = text.split(Pattern.quote("\r\n--" + boundary), -1);
    var parts = new ArrayList<Part>();
    for (int i = 1; boundary != null && i < pieces.length; i++) {
      if (pieces[i].startsWith("--")) {
        return List.copyOf(parts);
      }
      String[] halves = pieces[i].split("\r\n\r\n", 2);
      String head = new String(halves[0].getBytes(ISO_8859_1), charset);
      byte[] content = halves.length == 2 ? halves[1].getBytes(ISO_8859_1) : new byte[0];
      var part = new HeldPart(request.getServletContext(), head, content);
      if (part.getName() != null) {
        parts.add(part);
      }
    }
    throw new IOException("the request's parts do not end with the boundary that its type names");
  }

  private static String parameter(String header, String name) {
    Matcher found = PARAMETER.matcher(String.valueOf(header));
    while (found.find()) {
      if (found.group(1).equalsIgnoreCase(name)) {
        return found.group(2) == null ? found.group(3) : found.group(2).replaceAll("\\\\(.)", "$1");
      }
    }
    return null;
  }

  /** Returns a parameter of the part's disposition, as Tomcat gives it. */
  private String disposition(String name) {
    String value = parameter(getHeader("Content-Disposition"), name);
    try {
      return value == null ? null : WORD.matcher(value).replaceAll(HeldPart::decode).trim();
    } catch (IllegalArgumentException notAWord) {
      return value.trim();
    }
  }

  private static String decode(MatchResult word) {
    Charset charset = Charset.forName(word.group(1));
    String text = word.group(3);
    return Matcher.quoteReplacement(word.group(2).equals("B")
        ? new String(Base64.getDecoder().decode(text), charset)
        : URLDecoder.decode(text.replace("%", "%25").replace("+", "%2B").replace('_', ' ').replace('=', '%'), charset));
  }

  @Override
  public String getName() {
    return disposition("name");
  }

  @Override
  public String getSubmittedFileName() {
    String[] encoded = String.valueOf(disposition("filename*")).split("'", 3); // as in UTF-8''caf%C3%A9
    if (encoded.length == 3) {
      return URLDecoder.decode(encoded[2].replace("+", "%2B"), Charset.forName(encoded[0]));
    }
    return disposition("filename");
  }

  /** A relative name is in the application's temporary directory, which is a container's default too. */
  @Override
  public void write(String fileName) throws IOException {
    Path directory = application.getAttribute(ServletContext.TEMPDIR) instanceof File own ? own.toPath() : Path.of("");
    Files.write(directory.resolve(fileName), content);
  }

  @Override
  public String getHeader(String name) {
    return headers.containsKey(name) ? headers.get(name).get(0) : null;
  }

  @Override
  public Collection<String> getHeaders(String name) {
    return List.copyOf(headers.getOrDefault(name, List.of()));
  }

  @Override public Collection<String> getHeaderNames() { return List.copyOf(headers.keySet()); }
  @Override public String getContentType() { return getHeader("Content-Type"); }
  @Override public InputStream getInputStream() { return new ByteArrayInputStream(content); }
  @Override public long getSize() { return content.length; }
  @Override public void delete() {} // it is in no file
}
