// Package libraries measures Keelwright's transport and codec against the libraries that could replace
// them. It is a module of its own, so that nothing else requires those. journal/transport-libraries.md
// has the figures and the decision.
//
//	go test -run '^$' -bench Link -benchtime 1x ./verify/libraries   # three minutes
//	go test -run '^$' -bench Codec ./verify/libraries
//
// To compare, repeat the whole command. The flag -count would repeat each contender before the next had its turn.
package libraries

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.76.0 generate
