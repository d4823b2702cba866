package server

import (
	"context"
	"net"
	"slices"
)

// adopt takes a connection that carries packets in place of UDP. It reports false if there was no room.
func (s *server) adopt(conn net.Conn) bool {
	if links := s.state.Load().links; links != nil {
		return links[0].Adopt(conn)
	}
	conn.Close() // as between incarnations nothing answers over UDP
	return true
}

// overTCP counts the sessions on TCP by their holders.
func (st *state) overTCP(ctx context.Context) (map[string]int, error) {
	each, err := inEachLink(ctx, st, func(l runningLink) []string { return l.node.OverTCP() })
	sessions := map[string]int{}
	for _, holder := range slices.Concat(each...) {
		sessions[holder]++
	}
	return sessions, err
}
