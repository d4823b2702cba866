package main

import (
	"fmt"
	"os"

	"github.com/keelwright/keelwright/internal/knob"
)

// dumpSlices appends each booking's slice, variant and phases, in µs.
func dumpSlices(paths []path, name string) {
	f, _ := os.OpenFile(name, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	var out []byte
	for _, p := range paths {
		t, l := int64(p.submit), int64(knob.Length)
		if t%l > 40e6 && t%l < l-12e6 {
			out = fmt.Appendln(out, t/l, knob.At(t), int64(p.firstLock-p.submit)/1000, int64(p.vote-p.firstLock)/1000, int64(p.told-p.vote)/1000)
		}
	}
	f.Write(out)
	f.Close()
}
