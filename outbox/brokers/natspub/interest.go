package natspub

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nats-io/nats.go/jetstream"
)

// checkInterest refuses a stream that would acknowledge the subject's events and store none, since no consumer wants them.
func checkInterest(ctx context.Context, stream jetstream.Stream, subject string) error {
	config := stream.CachedInfo().Config
	if config.Retention != jetstream.InterestPolicy {
		return nil
	}
	// The server asks who wants an event after it has transformed the subject, and the client cannot do that.
	covers := func(filter string) bool { return matches(filter, subject) }
	needed := "of " + subject
	if config.SubjectTransform != nil {
		covers = func(filter string) bool { return filter == ">" }
		needed = "with no filter (since it transforms subjects)"
	}
	wanted, consumers := false, stream.ListConsumers(ctx)
	for consumer := range consumers.Info() {
		if consumer.Config.Durable == "" || consumer.Config.InactiveThreshold > 0 || consumer.Config.MemoryStorage {
			continue // the server deletes it by itself or at a restart, and with it the events that only it wanted
		}
		filters := consumer.Config.FilterSubjects
		if len(filters) == 0 {
			filters = []string{cmp.Or(consumer.Config.FilterSubject, ">")}
		}
		wanted = wanted || slices.ContainsFunc(filters, covers)
	}
	if wanted {
		return nil
	}
	if err := consumers.Err(); err != nil {
		return fmt.Errorf("asking for the consumers of the stream %s, which needs the right to $JS.API.CONSUMER.LIST.%[1]s: %w", config.Name, err)
	}
	return fmt.Errorf("nothing was sent, since the stream %s keeps only what a consumer wants: "+
		"give it a durable consumer %s that has no inactive_threshold or mem_storage, or another retention policy", config.Name, needed)
}

// matches reports whether a filter, which may have wildcards, covers a subject. The client exports no such function.
func matches(filter, subject string) bool {
	want, filter, filterGoesOn := strings.Cut(filter, ".")
	token, subject, subjectGoesOn := strings.Cut(subject, ".")
	return want == ">" || (want == "*" || want == token) && filterGoesOn == subjectGoesOn && (!filterGoesOn || matches(filter, subject))
}
