// Package apitest has only tests. They drive the public API against real acceptor processes.
package apitest
