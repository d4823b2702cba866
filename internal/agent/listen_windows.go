package agent

import (
	"errors"
	"net"
)

// listenUnix refuses, since the socket's file mode is all that keeps other users from the agent's credential.
func listenUnix(string) (net.Listener, error) {
	return nil, errors.New("the agent cannot listen on unix:PATH on Windows: listen on HOST:PORT, with the TLS flags")
}
