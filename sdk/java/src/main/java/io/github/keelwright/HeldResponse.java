package io.github.keelwright;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.PrintWriter;

/** Holds back whatever would commit a response, since the receipts go in a header and are known only at the end. */
final class HeldResponse extends HttpServletResponseWrapper {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final CharArrayWriter chars = new CharArrayWriter();
  private boolean error;
  private boolean redirect;
  private String errorMessage;
  private int sent; // the status that a container would have sent by now, or 0
  private int late; // a server error that was set after that

  HeldResponse(HttpServletResponse response) {
    super(response);
  }

  /** Returns the status that will be sent, or a server error that came too late for that. */
  int worstStatus() {
    return late != 0 ? late : getStatus();
  }

  private void fixStatus() {
    sent = getStatus();
  }

  @Override
  public void setStatus(int status) {
    if (sent == 0 || !isServerError(sent) && !isCommitted()) { // a handler of errors may still replace what has only been flushed
      super.setStatus(status);
      sent = sent == 0 ? 0 : status;
    } else if (isServerError(status)) {
      late = status;
    }
  }

  static boolean isServerError(int status) {
    return status >= SC_INTERNAL_SERVER_ERROR || status == SC_REQUEST_TIMEOUT;
  }

  void release() throws IOException {
    setIntHeader(Call.LENGTH, error ? -1 : 0); // the container writes an error's page
    if (error) {
      super.sendError(getStatus(), errorMessage);
    } else if (redirect) {
      super.sendRedirect(getHeader("Location"));
    } else if (chars.size() > 0) {
      sayLength(chars.toString().getBytes(getCharacterEncoding()).length);
      chars.writeTo(super.getWriter());
    } else if (bytes.size() > 0) {
      sayLength(bytes.size());
      bytes.writeTo(super.getOutputStream());
    }
  }

  /** In HTTP/1.0, which has no chunks, a reply that is cut would otherwise look whole. */
  private void sayLength(int length) {
    setIntHeader(Call.LENGTH, length);
    if (!containsHeader("Content-Length") && !containsHeader("Transfer-Encoding")) {
      setContentLength(length);
    }
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    super.getOutputStream(); // so that the container refuses a writer as well
    return new ServletOutputStream() {
      @Override public void write(int b) { bytes.write(b); }
      @Override public void write(byte[] b, int offset, int length) { bytes.write(b, offset, length); }
      @Override public void flush() { fixStatus(); }
      @Override public void close() { fixStatus(); }
      @Override public boolean isReady() { return true; }
      @Override public void setWriteListener(WriteListener listener) {
        throw new IllegalStateException("a request that has joined a Keelwright transaction cannot be asynchronous");
      }
    };
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    super.getWriter(); // which fixes the character encoding
    return new PrintWriter(chars) {
      @Override public void flush() { fixStatus(); }
      @Override public void close() { fixStatus(); }
    };
  }

  @Override
  public void sendError(int status) {
    sendError(status, null);
  }

  @Override
  public void sendError(int status, String message) {
    setStatus(status);
    fixStatus();
    error = true;
    errorMessage = message;
  }

  @Override
  public void sendRedirect(String location) {
    setStatus(SC_FOUND);
    setHeader("Location", location);
    fixStatus();
    redirect = true;
  }

  @Override
  public boolean isCommitted() {
    return error || redirect;
  }

  @Override
  public void flushBuffer() {
    fixStatus();
  }

  @Override
  public void resetBuffer() {
    bytes.reset();
    chars.reset();
  }

  @Override
  public void reset() {
    super.reset();
    if (isServerError(sent) || isCommitted()) {
      super.setStatus(sent);
    }
    resetBuffer();
  }
}
