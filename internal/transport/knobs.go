package transport

import (
	"time"

	"github.com/keelwright/keelwright/internal/knob"
)

var (
	decay            = time.Duration(knob.Int("DEC", 32))
	minTurnGap       = knob.Micros("GAP", 60)
	crowdedPromptGap = knob.Micros("PROMPT", 400)
	minPiggybackWait = knob.Micros("PIG", 100)
	pollInterval     = knob.Micros("POLL", 150)
	clientHold       = knob.Micros("CH", 0)
)
