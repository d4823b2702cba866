package console

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

// The box at the top takes whatever somebody may have copied: an id, one that was cut short, or an idempotency key.

const noID = "That is the id of no transaction. An error has it if the work was given up before it was submitted, as " +
	"when a step is declined. Paste its idempotency key instead, or filter the recent transactions by its service."

// shortID matches an id as the page cuts it. Any fewer digits could be another transaction's.
var shortID = regexp.MustCompile(`^(?:…|\.\.\.)?([0-9a-f]{20,48})$`)

func (c *Console) find(w http.ResponseWriter, r *http.Request) {
	text := r.URL.Query().Get("text")
	if id, err := keelwright.ParseID(strings.TrimSpace(text)); err == nil {
		c.describe(w, r, id, false)
		return
	}
	try := c.findKey(r.Context(), text)
	if try != nil && try.ID == (keelwright.ID{}) {
		replyWithVerdict(w, try.ID, admin.Verdict{Outcome: try.Outcome}.Explain(try), nil, try, true)
	} else if try != nil {
		c.describe(w, r, try.ID, true)
	} else if id, ok := c.findShort(r.Context(), strings.TrimSpace(text)); ok {
		c.describe(w, r, id, false)
	} else {
		http.Error(w, fmt.Sprintf("%.300q is not a transaction id, nor the short id or the idempotency key of a recent try. "+
			"That does not show that it failed: give its whole id, or ask `keelwright key` about its key.", text), http.StatusNotFound)
	}
}

// findKey returns the try that has committed with a key, or else its newest, or nil.
func (c *Console) findKey(ctx context.Context, key string) *admin.Decided {
	if strings.TrimSpace(key) == "" || len(key) > admin.MaxKeyBytes {
		return nil
	}
	found, _ := c.search(ctx, &admin.Filter{Key: key})
	if len(found.Newest) == 0 {
		return nil
	}
	committed := slices.IndexFunc(found.Newest, func(d admin.Decided) bool { return d.Outcome == keelwright.Committed.String() })
	return &found.Newest[max(committed, 0)]
}

// search takes the spaces from round the filter's key, unless some try's key really has them.
func (c *Console) search(ctx context.Context, f *admin.Filter) (admin.Recent, []admin.Answer[admin.Recent]) {
	found, answers := c.client.Search(ctx, *f, searchTimeout)
	if trimmed := strings.TrimSpace(f.Key); len(found.Newest) == 0 && trimmed != f.Key {
		f.Key = trimmed
		return c.client.Search(ctx, *f, searchTimeout)
	}
	return found, answers
}

// findShort looks among the ids that a page has been sent, and the newest.
func (c *Console) findShort(ctx context.Context, text string) (keelwright.ID, bool) {
	end := shortID.FindStringSubmatch(text)
	if end == nil {
		return keelwright.ID{}, false
	}
	if id, ok := c.shown.find(end[1]); ok {
		return id, true
	}
	for _, outcome := range []string{"", keelwright.Aborted.String()} {
		found, _ := c.client.Search(ctx, admin.Filter{Outcome: outcome}, searchTimeout)
		for _, d := range found.Newest {
			c.shown.add(d.ID)
		}
	}
	return c.shown.find(end[1])
}

// keptIDs is at least how many a console remembers. That is five minutes of one page's list on a busy cluster.
const keptIDs = 1 << 15

// shownIDs are those that pages have been sent, with their text. The zero value is empty.
type shownIDs struct {
	mu           sync.Mutex
	newer, older map[keelwright.ID]string
}

func (s *shownIDs) add(id keelwright.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) >= keptIDs {
		s.older, s.newer = s.newer, map[keelwright.ID]string{}
	}
	if id != (keelwright.ID{}) {
		s.newer[id] = id.String()
	}
}

// find returns the id that ends so, if there is exactly one.
func (s *shownIDs) find(end string) (found keelwright.ID, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ids := range []map[keelwright.ID]string{s.newer, s.older} {
		for id, text := range ids {
			if !strings.HasSuffix(text, end) {
				continue
			} else if ok && id != found {
				return keelwright.ID{}, false
			}
			found, ok = id, true
		}
	}
	return found, ok
}
