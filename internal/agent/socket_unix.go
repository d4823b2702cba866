//go:build unix

package agent

import (
	"fmt"
	"os"
)

// checkPrivate refuses a service's socket to which every user of the machine may connect. Any of them could commit
// or abort the service's parts. It is called for each connection, since a service that restarts makes a new socket.
func checkPrivate(socket string) error {
	info, err := os.Stat(socket)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o002 != 0 {
		return fmt.Errorf("the socket %s has the mode %04o, so any user of the machine could commit or abort the "+
			"service's parts, and the agent does not call it: have the service set a umask of 007 before it listens",
			socket, mode)
	}
	return nil
}
