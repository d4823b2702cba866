//go:build !linux

package transport

import (
	"errors"
	"net"
)

func sharePort(*net.UDPConn, int) ([]*net.UDPConn, error) { return nil, errors.ErrUnsupported }

func (s *socket) steer(int, []sessionID) error { return errors.ErrUnsupported }

func (*Port) readable() (set uint32) { return ^set }
