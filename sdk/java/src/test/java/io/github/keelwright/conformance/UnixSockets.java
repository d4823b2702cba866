package io.github.keelwright.conformance;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import javax.net.SocketFactory;

/** Lets the JDBC driver, which knows only TCP, use a Unix socket. It has no timeouts. */
public final class UnixSockets extends SocketFactory {
  private final String path;

  public UnixSockets(String path) {
    this.path = path;
  }

  @Override
  public Socket createSocket() throws IOException {
    SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(path));
    return new Socket() {
      @Override public boolean isConnected() { return true; }
      @Override public boolean isClosed() { return !channel.isOpen(); }
      @Override public InputStream getInputStream() { return Channels.newInputStream(channel); }
      @Override public OutputStream getOutputStream() { return Channels.newOutputStream(channel); }
      @Override public void close() throws IOException {
        channel.close();
        super.close();
      }
    };
  }

  @Override public Socket createSocket(String host, int port) throws IOException { return createSocket(); }
  @Override public Socket createSocket(String host, int port, InetAddress from, int fromPort) throws IOException { return createSocket(); }
  @Override public Socket createSocket(InetAddress host, int port) throws IOException { return createSocket(); }
  @Override public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) throws IOException { return createSocket(); }
}
