//go:build unix

package agent

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"
)

// listenUnix replaces a socket that a killed agent left behind, and nothing else.
func listenUnix(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path) // if it stays, Listen says so
		}
	}
	// A chmod afterwards would leave a moment in which anybody could connect. The mask is the
	// whole process's, which creates no other files.
	defer syscall.Umask(syscall.Umask(0o007))
	return net.Listen("unix", path)
}
