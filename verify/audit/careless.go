//go:build linux

package main

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
)

// A cutReply breaks its connection halfway through the body.
type cutReply struct{ http.ResponseWriter }

func (w cutReply) Write(body []byte) (int, error) {
	w.ResponseWriter.Write(body[:len(body)/2])
	http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

// A cutRequest hangs up just before the end of what it sends.
type cutRequest struct{ net.Conn }

func (c cutRequest) Write(p []byte) (int, error) {
	n, _ := c.Conn.Write(p[:max(0, len(p)-3)])
	c.Conn.Close()
	return n, io.ErrClosedPipe
}

// carelessly makes a call, at times hanging up before its reply, and makes it again if it fails in any way.
// Whatever the first call did must then keep the try from committing, or be left out of it.
func (c *client) carelessly(ctx context.Context, call func(context.Context) ([]byte, error)) ([]byte, error) {
	first := ctx
	if rand.N(30) == 0 {
		var hangUp func()
		first, hangUp = context.WithTimeout(ctx, rand.N(6*time.Millisecond))
		defer hangUp()
	}
	body, err := call(first)
	if err == nil || ctx.Err() != nil {
		return body, err
	}
	c.record.add(event{Kind: reached, Text: "calls made again", Count: 1})
	return call(ctx)
}

// An eavesdropper sends some requests once more when they have been answered, with the ticket that it saw.
type eavesdropper struct {
	http.RoundTripper
	record  *recorder
	service string
}

func (e eavesdropper) RoundTrip(req *http.Request) (*http.Response, error) {
	since := now()
	reply, err := e.RoundTripper.RoundTrip(req)
	if err != nil || reply.StatusCode != http.StatusOK || rand.N(30) != 0 {
		return reply, err
	}
	same, err := req.GetBody() // another body may be refused for that alone
	if err != nil {
		return reply, nil
	}
	for _, body := range []io.ReadCloser{same, io.NopCloser(bytes.NewBufferString("0 " + book + " replayed"))} {
		replay := req.Clone(req.Context())
		replay.Body, replay.ContentLength, replay.GetBody = body, -1, nil
		if answer, err := e.RoundTripper.RoundTrip(replay); err == nil {
			answer.Body.Close()
			e.record.add(event{Kind: replayed, Since: since, Service: e.service, Count: answer.StatusCode})
		}
	}
	return reply, nil
}
