package main

import (
	"fmt"
	"strings"

	"github.com/keelwright/keelwright/internal/knob"
)

// printTrial prints each transaction for scripts/trials/slices.
func printTrial(paths []path) {
	var b strings.Builder
	fmt.Fprintln(&b, strings.Join(knob.Names, " "))
	for _, p := range paths {
		fmt.Fprintln(&b, int64(p.submit), int64(p.firstLock-p.submit), int64(p.told-p.vote), int64(p.told-p.submit), knob.Of(int64(p.submit)>>knob.SliceBits))
	}
	fmt.Print(b.String())
}
