package sdk

import "github.com/keelwright/keelwright/internal/knob"

var alwaysSole, oneRelay, quickClient, traceStep = knob.On("SOLE"), knob.Int("ONE", 0), knob.On("QUICK"), knob.Trace
