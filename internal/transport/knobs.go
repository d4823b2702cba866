package transport

import "github.com/keelwright/keelwright/internal/knob"

var (
	minTurnGap       = knob.Micros("GAP", 60)
	crowdedPromptGap = knob.Micros("PROMPT", 400)
	minPiggybackWait = knob.Micros("PIG", 100)
	pollInterval     = knob.Micros("POLL", 150)
	clientHold       = knob.Micros("CH", 0)
)
