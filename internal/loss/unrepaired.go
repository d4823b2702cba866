package loss

import "errors"

// ErrUnrepaired is a restored store's objection to a pause. It travels as its text.
var ErrUnrepaired = errors.New("has been restored, and may lack commits until `keelwright lost` finds nothing left to repair")
