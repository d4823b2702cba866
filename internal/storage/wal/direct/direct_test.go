package direct

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const block = 4 << 10

// prewritten returns a file of zeros, as the log makes them.
func prewritten(t testing.TB, size int) (File, string) {
	path := filepath.Join(t.TempDir(), "segment")
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = writeAndSync(f, make([]byte, size), 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	wrapped := Wrap(f, path)
	t.Cleanup(func() {
		if err := wrapped.Close(); err != nil {
			t.Error(err)
		}
	})
	return wrapped, path
}

// Asynchronous writes bypass the page cache and plain ones do not, and a reader must see both.
func TestEveryWriteIsReadBack(t *testing.T) {
	for _, hold := range []time.Duration{0, time.Nanosecond, time.Second} {
		t.Run(hold.String(), func(t *testing.T) { writeAndReadBack(t, hold) })
	}
}

func writeAndReadBack(t *testing.T, hold time.Duration) {
	want := make([]byte, 1<<20)
	f, path := prewritten(t, len(want))
	random := rand.NewChaCha8([32]byte{})
	for _, w := range []struct{ offset, length int }{
		{0, block}, {block, 3 * block}, {100, 50}, {0, block}, {block, 512}, {8 * block, 128 * block}, {9 * block, block}, {len(want), block},
	} {
		p := make([]byte, w.length)
		random.Read(p)
		want = append(want, make([]byte, max(0, w.offset+w.length-len(want)))...)
		copy(want[w.offset:], p)
		if err := f.WriteDurably(p, int64(w.offset), hold); err != nil {
			t.Fatal(err)
		}
		if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after writing %+v the file differs (%v)", w, err)
		}
	}
}
