package spare

import (
	"fmt"
	"os"
	"strings"
)

var trial [2][]uintptr

func init() {
	exe, _ := os.Executable()
	text, _ := os.ReadFile(exe + ".lines")
	for l := range strings.Lines(string(text)) {
		var ph int
		var a uintptr
		fmt.Sscan(l, &ph, &a)
		t := &trial[min(ph, 2)-1]
		if n := len(*t) - 1; n >= 0 && (*t)[n]&63 < 60 && (*t)[n]&^63+(*t)[n]&63*64 == a {
			(*t)[n]++
		} else {
			*t = append(*t, a+1)
		}
	}
}

func Trial(i int) { prefetch(trial[i]) }
