// Package routing chooses the acceptor that a client or a participant turns to. Any acceptor gives
// the same answer, so a mistake here can only cost time.
package routing
