package transport

import "github.com/keelwright/keelwright/internal/knob"

var noStretch, noHold = knob.On("NOSTRETCH"), knob.On("NOHOLD")
