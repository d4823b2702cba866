package main

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"
)

// maxInFlight bounds what a link holds. Beyond it, senders wait.
const maxInFlight = 4096

// A packet is what a client has sent. One with no data ends the connection.
type packet struct {
	due  time.Time
	to   *net.UnixConn
	data []byte
}

// delayed returns a folder with a socket that leads to the one in dir, and adds the trial's delay to each round trip.
// It is a relay, since many kernels lack netem. All of the delay is on the way there, which halves its wake-ups.
func (t *trial) delayed(dir string) (string, error) {
	near, err := os.MkdirTemp(t.dir, "link")
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("unix", filepath.Join(near, t.engine.socket))
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.onClose(func() error { cancel(); return listener.Close() })
	inFlight := make(chan packet, maxInFlight) // the delay is constant, so these are in the order in which they are due
	go deliver(ctx, inFlight)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(ctx, client, filepath.Join(dir, t.engine.socket), t.Delay, inFlight)
		}
	}()
	return near, nil
}

func deliver(ctx context.Context, inFlight <-chan packet) {
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-inFlight:
			// If either fails the server has gone, and its reader tells the client.
			if sleepUntil(p.due); len(p.data) == 0 {
				_ = p.to.CloseWrite()
			} else {
				_, _ = p.to.Write(p.data)
			}
		}
	}
}

func relay(ctx context.Context, client net.Conn, socket string, delay time.Duration, inFlight chan<- packet) {
	server, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		client.Close()
		return
	}
	go func() {
		defer client.Close()
		defer server.Close()
		_, _ = io.Copy(client, server)
	}()
	for buffer, n := make([]byte, 32<<10), 1; n > 0; {
		n, _ = client.Read(buffer)
		select {
		case inFlight <- packet{time.Now().Add(delay), server, bytes.Clone(buffer[:n])}:
		case <-ctx.Done():
			server.Close()
			return
		}
	}
}
