// Package model is a model of one transaction's life in Keelwright, small enough to explore
// exhaustively. README.md says what it covers and what it leaves out.
//
//	state.go        what the model remembers, and what must always be true of it
//	acceptor.go     promises and acceptances
//	coordinator.go  the value to propose, and when an outcome is told
//	quorum.go       which answers are enough
//	participant.go  the store, its register, floors and expiry
//	disks.go        restarts and bad disks
//	liveness.go     that a majority and the participants can always decide
//	mutations.go    weakened rules, each of which must fail
//	explore.go      breadth-first search, over the set in store.go
package model
