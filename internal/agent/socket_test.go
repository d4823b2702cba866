//go:build unix

package agent

import (
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAServiceWhoseSocketIsOpenToEverybodyIsNotCalled(t *testing.T) {
	dir := must(os.MkdirTemp("", "")) // the path of a socket must be short
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, "yard")
	var calls atomic.Int32
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) })}
	server.SetKeepAlivesEnabled(false) // so that each call meets the socket as a restart has left it
	go server.Serve(must(net.Listen("unix", socket)))
	defer server.Close()

	store := must(newCheckedStore("unix:" + socket))
	for _, mode := range []fs.FileMode{0o770, 0o777, 0o755, 0o602, 0o700} {
		if err := os.Chmod(socket, mode); err != nil {
			t.Fatal(err)
		}
		err := store.Abort(t.Context(), somePart)
		called, refused := calls.Swap(0) > 0, err != nil && strings.Contains(err.Error(), "umask")
		if open := mode == 0o777 || mode == 0o602; called == open || refused != open {
			t.Errorf("with the mode %04o: called is %v, and the error is %v", mode, called, err)
		}
	}
}
