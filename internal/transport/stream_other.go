//go:build !linux

package transport

import "net"

// immediateWriter writes nothing here, so a goroutine writes it all.
func immediateWriter(net.Conn) func([]byte) int { return func([]byte) int { return 0 } }

func maxStreams() int { return MaxSessions + maxUnproven }
