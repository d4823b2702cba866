package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// An otlpExporter posts the spans of package watch in OTLP's JSON encoding. Those have only text attributes, and no
// events or links. OpenTelemetry's own exporter would bring gRPC into the acceptors' program; see journal/watching.md.
type otlpExporter struct {
	url    string
	logger *slog.Logger
}

type otlpObject = map[string]any

// OTLP's numbers for a span's kind and status.
const otlpInternal, otlpError = 1, 2

func otlpAttributes(attributes []attribute.KeyValue) (list []otlpObject) {
	for _, a := range attributes {
		list = append(list, otlpObject{"key": a.Key, "value": otlpObject{"stringValue": a.Value.AsString()}})
	}
	return list
}

func otlpSpan(s sdktrace.ReadOnlySpan) otlpObject {
	span := otlpObject{
		"traceId": s.SpanContext().TraceID().String(), "spanId": s.SpanContext().SpanID().String(),
		"parentSpanId": s.Parent().SpanID().String(), "traceState": s.SpanContext().TraceState().String(),
		"name": s.Name(), "kind": otlpInternal, "attributes": otlpAttributes(s.Attributes()),
		"startTimeUnixNano": strconv.FormatInt(s.StartTime().UnixNano(), 10),
		"endTimeUnixNano":   strconv.FormatInt(s.EndTime().UnixNano(), 10),
	}
	if s.Status().Code == codes.Error {
		span["status"] = otlpObject{"code": otlpError, "message": s.Status().Description}
	}
	return span
}

// ExportSpans implements [sdktrace.SpanExporter]. It drops a batch that the collector does not take.
func (e otlpExporter) ExportSpans(ctx context.Context, batch []sdktrace.ReadOnlySpan) error {
	if len(batch) == 0 {
		return nil
	}
	spans := make([]otlpObject, len(batch))
	for i, s := range batch {
		spans[i] = otlpSpan(s)
	}
	err := e.post(ctx, otlpObject{"resourceSpans": []otlpObject{{
		"resource":   otlpObject{"attributes": otlpAttributes(batch[0].Resource().Attributes())},
		"scopeSpans": []otlpObject{{"scope": otlpObject{"name": batch[0].InstrumentationScope().Name}, "spans": spans}},
	}}})
	if err != nil {
		e.logger.Warn("dropped spans that could not be sent", "spans", len(batch), "err", err)
	}
	return nil
}

func (e otlpExporter) post(ctx context.Context, message otlpObject) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode/100 != 2 {
		return fmt.Errorf("the collector answered %s", response.Status)
	}
	return nil
}

// Shutdown implements [sdktrace.SpanExporter].
func (otlpExporter) Shutdown(context.Context) error { return nil }
