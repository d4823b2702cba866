package service

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/api"
)

type workStore struct{ api.Store }

func (*workStore) Prepare(context.Context, api.Request) error                    { return nil }
func (*workStore) Begin(context.Context, string, api.WorkInfo) (api.Work, error) { return nil, nil }
func (*workStore) ExpireClaims(context.Context, time.Duration) error             { return nil }

type asyncStore struct{ api.Store }

func (asyncStore) Prepare(context.Context, api.Request) error             { return nil }
func (asyncStore) Commit(context.Context, api.Part) error                 { return nil }
func (asyncStore) Abort(context.Context, api.Part) error                  { return nil }
func (asyncStore) StartPrepare(context.Context, api.Request, func(error)) {}
func (asyncStore) StartCommit(context.Context, api.Part, func(error))     {}
func (asyncStore) StartAbort(context.Context, api.Part, func(error))      {}

type (
	byValue        struct{ *workStore }
	byPointer      struct{ workStore }
	byInterface    struct{ api.WorkStore }
	generic[T any] struct{ *workStore }
	narrowed       struct{ api.Store }
	both           struct{ *workStore }
	unchanged      struct{ api.WorkStore }
	checksAsync    struct{ asyncStore }
	notesCommits   struct{ api.AsyncStore }
	notesAborts    struct{ api.AsyncStore }
)

func (byValue) Prepare(context.Context, api.Request) error     { return api.ErrDeclined }
func (*byPointer) Prepare(context.Context, api.Request) error  { return api.ErrDeclined }
func (byInterface) Prepare(context.Context, api.Request) error { return api.ErrDeclined }
func (*generic[T]) Prepare(context.Context, api.Request) error { return api.ErrDeclined }
func (narrowed) Prepare(context.Context, api.Request) error    { return api.ErrDeclined }
func (both) Prepare(context.Context, api.Request) error        { return api.ErrDeclined }
func (both) Begin(context.Context, string, api.WorkInfo) (api.Work, error) {
	return nil, api.ErrDeclined
}
func (checksAsync) Prepare(context.Context, api.Request) error { return api.ErrDeclined }
func (notesCommits) Commit(context.Context, api.Part) error    { return nil }
func (notesAborts) Abort(context.Context, api.Part) error      { return nil }

func TestAStoreIsRefusedOnlyIfAnEmbeddedOneWouldBypassItsMethod(t *testing.T) {
	inner := new(workStore)
	for i, c := range []struct {
		store   api.Store
		instead string
	}{
		{inner, ""},
		{asyncStore{}, ""},
		{narrowed{inner}, ""},
		{both{inner}, ""},
		{&both{inner}, ""},
		{unchanged{inner}, ""},
		{&struct{ *workStore }{inner}, ""},
		{byValue{inner}, "Begin"},
		{&byValue{inner}, "Begin"},
		{new(byPointer), "Begin"},
		{byInterface{inner}, "Begin"},
		{&generic[int]{inner}, "Begin"},
		{unchanged{byValue{inner}}, "Begin"},
		{checksAsync{}, "StartPrepare"},
		{notesCommits{asyncStore{}}, "StartCommit"},
		{notesAborts{asyncStore{}}, "StartAbort"},
	} {
		cfg := NewParticipantConfig(c.store, api.Trace{})
		err := checkNotBypassed(&cfg)
		if c.instead == "" && err != nil {
			t.Errorf("case %d is refused: %v", i, err)
		} else if c.instead != "" && !(errors.Is(err, api.ErrInvalid) && strings.Contains(err.Error(), c.instead)) {
			t.Errorf("case %d, a %T, gets %v, and should be refused for its %s", i, c.store, err, c.instead)
		}
	}
}
