package transport

import "github.com/keelwright/keelwright/internal/knob"

// Scaffolding: each of these turns a mechanism off.
var (
	noLinger, noUnread, noSpacing = knob.On("NOLINGER"), knob.On("NOUNREAD"), knob.On("NOSPACING")
	noStall, noCrowd, noSwamp     = knob.On("NOSTALL"), knob.On("NOCROWD"), knob.On("NOSWAMP")
)
