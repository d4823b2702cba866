package node

import "github.com/keelwright/keelwright/internal/knob"

var trace = knob.Trace
