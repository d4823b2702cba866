package stream

import (
	"bytes"
	"encoding/json"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// These two bound what waits for a peer that does not read.
	maxQueued    = 1 << 17
	writeTimeout = 10 * time.Second

	maxWriteBytes = 8 << 10
)

// A Writer sends lines of JSON. Whatever is sent during one write goes out together in the next, so
// batches grow with the load and nothing waits for a timer.
type Writer struct {
	mu     sync.Mutex
	queue  []any
	broken bool // a line has been dropped, so no later one may be sent
	wake   chan struct{}
}

// NewWriter returns a writer, which holds its lines until Run is called.
func NewWriter() *Writer { return &Writer{wake: make(chan struct{}, 1)} }

// Send queues a value, which must not change afterwards. It never waits for the peer.
func (w *Writer) Send(v any) {
	w.mu.Lock()
	if w.broken = w.broken || len(w.queue) == maxQueued; !w.broken {
		w.queue = append(w.queue, v)
	}
	first := len(w.queue) == 1
	w.mu.Unlock()
	if first {
		select {
		case w.wake <- struct{}{}:
		default:
		}
	}
}

// Run writes until it fails, or until done is closed and what was queued by then has been written. It does
// the encoding too, since senders that encoded would spend most of their time waiting for the lock.
func (w *Writer) Run(to net.Conn, done <-chan struct{}) error {
	var batch []any
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	for last := false; !last; {
		select {
		case <-w.wake:
			runtime.Gosched() // goroutines that are ready to send get into this batch
		case <-done:
			last = true
		}
		w.mu.Lock()
		batch, w.queue = w.queue, batch[:0]
		broken := w.broken
		w.mu.Unlock()
		if broken {
			return errors.New("the other end reads too slowly")
		}
		for i, v := range batch {
			err := encoder.Encode(v)
			if err == nil && (i == len(batch)-1 || lines.Len() >= maxWriteBytes) {
				_ = to.SetWriteDeadline(time.Now().Add(writeTimeout)) // if this fails, so does the write
				_, err = lines.WriteTo(to)
			}
			if err != nil {
				return err
			}
		}
		clear(batch)
	}
	return nil
}
