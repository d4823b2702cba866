package stream

import (
	"encoding/json"
	"errors"
	"io"
	"runtime"
	"sync"
)

// maxBacklogBytes bounds what waits for a peer that does not read.
const maxBacklogBytes = 256 << 20

var errBacklog = errors.New("the other end has stopped reading")

// A Writer sends lines of JSON. Whatever is sent during one write goes out together in the next, so
// batches grow with the load and nothing waits for a timer.
type Writer struct {
	mu      sync.Mutex
	backlog []byte
	encoder *json.Encoder // appends to backlog
	err     error
	wake    chan struct{}
}

type appender struct{ to *[]byte }

func (a appender) Write(p []byte) (int, error) {
	*a.to = append(*a.to, p...)
	return len(p), nil
}

// NewWriter returns a writer, which holds its lines until Run is called.
func NewWriter() *Writer {
	w := &Writer{wake: make(chan struct{}, 1)}
	w.encoder = json.NewEncoder(appender{&w.backlog})
	w.encoder.SetEscapeHTML(false)
	return w
}

// Send queues a line. It never waits for the peer.
func (w *Writer) Send(v any) {
	w.mu.Lock()
	if w.err == nil {
		if w.err = w.encoder.Encode(v); len(w.backlog) > maxBacklogBytes {
			w.err = errBacklog
		}
	}
	w.mu.Unlock()
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// Err returns the reason for which Send has begun to drop lines, if it has.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Run writes until it fails, or until done is closed and what was queued by then has been written.
func (w *Writer) Run(to io.Writer, done <-chan struct{}) (err error) {
	var batch []byte
	for last := false; !last && err == nil; {
		select {
		case <-w.wake:
			runtime.Gosched() // goroutines that are ready to send get into this batch
		case <-done:
			last = true
		}
		w.mu.Lock()
		batch, w.backlog, err = w.backlog, batch[:0], w.err
		w.mu.Unlock()
		if err == nil && len(batch) > 0 {
			_, err = to.Write(batch)
		}
	}
	return err
}
