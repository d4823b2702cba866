package stream_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// An application that is killed while it writes leaves half a line.
func TestNoLineOfALibraryReachesTheLog(t *testing.T) {
	const half = `{"op":"commit","ops":[{"service":"a","payload":"NDExMTExMTExMTEx`
	for _, c := range []struct {
		name, sent string
		warns      bool
	}{{"cut short", half, false}, {"malformed", half + "\n", true}} {
		t.Run(c.name, func(t *testing.T) {
			ln, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			var log bytes.Buffer
			var serving sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			serving.Go(func() { stream.NewServer(slog.New(slog.NewTextHandler(&log, nil))).Serve(ctx, ln) })
			conn, err := net.Dial("tcp", ln.Addr().String())
			check(t, err)
			defer conn.Close()
			_, err = conn.Write([]byte(c.sent))
			check(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
			_, err = io.ReadAll(conn)
			stop()
			serving.Wait()
			check(t, err)
			if strings.Contains(log.String(), "NDEx") || strings.Contains(log.String(), "WARN") != c.warns {
				t.Errorf("the log has %q", &log)
			}
		})
	}
}

// With a key, any other kind of error says that no try has committed.
func TestAMistakeInAKeyedRequestDoesNotSayThatTheKeyIsFree(t *testing.T) {
	socket, _ := serve(t, keelwrighttest.New(t))
	r := greet(t, socket)
	for mistake, words := range map[string]string{`"timeoutMs":600001`: "at most 600000", `"readYourWrite":true`: `"readYourWrite"`} {
		r.wantError(r.ask(`{"id":2,"op":"run","key":{"service":"yard","key":"order-1"},%s}`, mistake), stream.Unknown, words)
	}
}
