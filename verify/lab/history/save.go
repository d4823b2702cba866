package history

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
)

// Save copies the history into dir, in place of any that is there.
func (h *History) Save(dir string) error {
	return h.save(dir, func(r *Recording, w *writer) error {
		for _, b := range r.blocks {
			w.block(b.data)
		}
		return nil
	})
}

// SaveSample is like Save, but keeps only one transaction in every so many, and those in also.
// It keeps no Arrive or End events.
func (h *History) SaveSample(dir string, every uint64, also map[keelwright.ID]bool) error {
	return h.save(dir, func(r *Recording, w *writer) error {
		return r.Scan(func(e *Event) {
			if e.Kind.hasTx() && (key(&e.Tx)%every == 0 || also[e.Tx]) {
				w.event(e)
			}
		})
	})
}

// AddTo writes the recordings into dir, beside any that are there, with their times moved on.
func (h *History) AddTo(dir string, shift time.Duration) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range h.Recordings {
		g.Go(func() error {
			return write(filepath.Join(dir, fileName(r.Process, r.Start.Add(shift))), func(w *writer) error {
				return r.Scan(func(e *Event) {
					e.At = e.At.Add(shift)
					w.event(e)
				})
			})
		})
	}
	return g.Wait()
}

// Forge writes a recording of made-up events, in order of time, to test what reads histories.
func Forge(dir, process string, start Time, events []Event) error {
	return write(filepath.Join(dir, fileName(process, start)), func(w *writer) error {
		for i := range events {
			w.event(&events[i])
		}
		return nil
	})
}

func (h *History) save(dir string, fill func(*Recording, *writer) error) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range h.Recordings {
		g.Go(func() error {
			return write(filepath.Join(dir, r.name), func(w *writer) error { return fill(r, w) })
		})
	}
	return g.Wait()
}

// A writer writes a recording that need not survive a crash. Its first error sticks.
type writer struct {
	file   *os.File
	offset int64
	enc    encoder
	err    error
}

func write(path string, fill func(*writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	w := &writer{file: file}
	w.enc.reset(make([]byte, blockBytes))
	err = fill(w)
	w.flush()
	return errors.Join(err, w.err, file.Close())
}

func (w *writer) event(e *Event) {
	if !w.enc.fits(e) {
		w.flush()
	}
	w.enc.append(e)
}

func (w *writer) flush() {
	binary.NativeEndian.PutUint32(w.enc.block, uint32(len(w.enc.block)))
	w.block(w.enc.block)
	w.enc.reset(w.enc.block)
}

func (w *writer) block(data []byte) {
	if w.err == nil {
		_, w.err = w.file.WriteAt(data, w.offset)
		w.offset += blockBytes
	}
}
