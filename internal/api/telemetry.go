package api

import "time"

// TelemetryInterval is the longest that a client's or a service's news waits for a report.
const TelemetryInterval = 500 * time.Millisecond
