package agent

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
)

const (
	// maxArrivingBytes bounds the bodies that have been read only in part. Their buffers may be twice as large.
	maxArrivingBytes = maxBegunBytes / 2
	// smallRequestBytes of each are free, so that large requests which stall keep no ordinary one out. maxCalls bounds those.
	smallRequestBytes = 4 << 10
)

var errArriving = errors.New("the agent is receiving too many large requests, and has not read this one")

// limitArrivals charges for each body as it is read, since a caller need not state a length.
func limitArrivals(next http.Handler) http.Handler {
	var total atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &arrival{ReadCloser: r.Body, total: &total}
		defer body.release()
		r.Body = body
		next.ServeHTTP(w, r)
	})
}

type arrival struct {
	io.ReadCloser
	total         *atomic.Int64
	read, charged int64
}

func (a *arrival) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	switch a.read += int64(n); {
	case err != nil: // a call that waits is charged for what it keeps; see [begun]
		a.release()
	case a.read > smallRequestBytes:
		if a.charged += int64(n); a.total.Add(int64(n)) > maxArrivingBytes {
			a.release()
			return 0, connect.NewError(connect.CodeResourceExhausted, errArriving)
		}
	}
	return n, err
}

func (a *arrival) release() {
	a.total.Add(-a.charged)
	a.charged = 0
}
