package participant

import "github.com/keelwright/keelwright/internal/knob"

var syncGap = knob.Int("GAP", 0) * 1000
