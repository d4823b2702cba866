package agent

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// exportSpans begins to send spans to a collector, if the agent has one. OTEL_SERVICE_NAME and
// OTEL_RESOURCE_ATTRIBUTES name the agent.
func (a *agent) exportSpans(ctx context.Context) error {
	if a.Traces == "" {
		return nil
	}
	to, err := url.Parse(a.Traces)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Host == "" {
		return fmt.Errorf("%q is not the URL of a collector of traces, such as http://localhost:4318", a.Traces)
	}
	to.Path = cmp.Or(strings.TrimSuffix(to.Path, "/"), "/v1/traces")
	who, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", "keelwright-agent")), resource.WithFromEnv())
	if err != nil {
		return err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(otlpExporter{to.String(), a.logger}), sdktrace.WithResource(who))
	a.tracer, a.closers = provider, append(a.closers, func() error {
		flushing, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		if err := provider.Shutdown(flushing); err != nil {
			a.logger.Warn("the last spans could not be sent", "err", err)
		}
		return nil
	})
	return nil
}
