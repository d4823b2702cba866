//go:build !linux

package hosts

import "net"

func quiet(conn net.Conn) net.Conn { return conn }
