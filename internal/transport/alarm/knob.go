package alarm

import (
	"os"
	"strconv"
)

// Knob reads a switch of this trial.
func Knob(name string) int {
	n, _ := strconv.Atoi(os.Getenv("KW_" + name))
	return n
}

var rawSleep = Knob("RAW") > 0
