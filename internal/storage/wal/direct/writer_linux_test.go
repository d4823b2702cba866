//go:build amd64 || arm64

package direct

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWholeBlockIsWrittenAsynchronouslyAndDurably(t *testing.T) {
	_, path := prewritten(t, 2*block)
	w := openWriter(path)
	if w == nil {
		if probe, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0); err == nil && probe.Close() == nil && takeQueue() != nil {
			t.Fatal("this machine can write asynchronously, and there is no writer")
		}
		return // here every write is plain, which TestEveryWriteIsReadBack covers
	}
	defer w.close()
	if flags, err := unix.FcntlInt(uintptr(w.fd), unix.F_GETFL, 0); err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("the flags are %#x (%v), so a write would end before it was on disk", flags, err)
	}
	if err := w.write(make([]byte, block), block, 0); err != nil {
		t.Error(err)
	}
	if err := w.write(make([]byte, block), 2*block, 0); err != errUnsuitable {
		t.Errorf("a write that extends the file gave %v", err)
	}
}
