package agent

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

func TestADeclineLetsTheTryGoOnOnlyIfItsCallerIsToldNo(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	for status, want := range map[int]error{http.StatusConflict: nil, http.StatusCreated: keelwright.ErrAborted, http.StatusBadGateway: keelwright.ErrAborted} {
		server := httptest.NewServer(h.library.Join(func(*reference.Scope, *http.Request) (int, []byte, error) {
			return status, nil, reference.Decline("full")
		}))
		_, err := h.cluster.Client().Run(t.Context(), func(ctx context.Context) error {
			response, err := kwhttp.Client("yard").Do(must(http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)))
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
		if server.Close(); !errors.Is(err, want) {
			t.Errorf("after a decline with the status %d, Run = %v", status, err)
		}
	}
}
