package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A History is the recordings of one run, mapped for reading.
type History struct {
	Recordings []*Recording // by process, then by age
}

// A Recording is what one life of a process saw.
type Recording struct {
	Process string
	Start   Time
	Until   Time // when the process's next life began, or Never

	name   string
	mapped []byte
	blocks []block
}

type block struct {
	recording *Recording
	data      []byte // the used part
}

// Open maps the recordings in dir. Their writers must have stopped.
func Open(dir string) (*History, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	h := new(History)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != extension {
			continue
		}
		r := &Recording{name: entry.Name(), Until: Never}
		h.Recordings = append(h.Recordings, r)
		if err := r.open(dir); err != nil {
			return nil, errors.Join(fmt.Errorf("recording %s: %w", r.name, err), h.Close())
		}
	}
	slices.SortFunc(h.Recordings, func(a, b *Recording) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Start, b.Start))
	})
	for i := 1; i < len(h.Recordings); i++ {
		if before, r := h.Recordings[i-1], h.Recordings[i]; before.Process == r.Process {
			before.Until = r.Start
		}
	}
	return h, nil
}

func (r *Recording) open(dir string) error {
	process, stamp, _ := strings.Cut(strings.TrimSuffix(r.name, extension), "@")
	start, err := strconv.ParseInt(stamp, 10, 64)
	if err != nil {
		return errors.New("its name is not process@time")
	}
	r.Process, r.Start = process, Time(start)

	file, err := os.Open(filepath.Join(dir, r.name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	if r.mapped, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	for data := range slices.Chunk(r.mapped, blockBytes) {
		if len(data) < headerBytes {
			return errDamaged
		}
		used := int(binary.NativeEndian.Uint32(data))
		if used > len(data) {
			return errDamaged
		}
		if used > headerBytes {
			r.blocks = append(r.blocks, block{r, data[:used]})
		}
	}
	return nil
}

// Close unmaps the recordings.
func (h *History) Close() (err error) {
	for _, r := range h.Recordings {
		if r.mapped != nil {
			err = errors.Join(err, unix.Munmap(r.mapped))
			r.mapped, r.blocks = nil, nil
		}
	}
	return err
}

// Scan visits the recording's events in order. The event is valid only during the call.
func (r *Recording) Scan(visit func(*Event)) error {
	for _, b := range r.blocks {
		if err := b.scan(func(e *Event, _ int) { visit(e) }); err != nil {
			return err
		}
	}
	return nil
}

func (b block) scan(visit func(e *Event, offset int)) error {
	var (
		d   = decoder{block: b.data, offset: headerBytes}
		e   Event
		now Time
	)
	for d.offset < len(b.data) {
		offset := d.offset
		if d.next(&e); d.damaged {
			return fmt.Errorf("recording %s: %w", b.recording.name, errDamaged)
		}
		now += e.At
		e.At, e.Recording = now, b.recording
		visit(&e, offset)
	}
	return nil
}
