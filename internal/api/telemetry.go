package api

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

// TelemetryInterval is the longest that a client's or a service's news waits for a report.
const TelemetryInterval = 500 * time.Millisecond

// TelemetryMessage returns the message that carries a report to an acceptor.
func TelemetryMessage(t protocol.Telemetry) protocol.Message {
	return protocol.Response{Tag: protocol.TelemetryTag, Body: wire.EncodeTelemetry(t)}
}
