//go:build unix

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// checkEscapes has a handler of an earlier commit call a server without Keelwright.
func checkEscapes(t *testing.T, source string) {
	program := filepath.Join(t.TempDir(), "hop")
	command(t, source, "go", "build", "-buildvcs=false", "-o", program, "./"+appPackage+"/testdata/hop")
	cluster := keelwrighttest.New(t)
	hop := exec.CommandContext(t.Context(), program, cluster.ServiceProfile("hop"), t.TempDir())
	out, err := hop.StdoutPipe()
	must(t, err)
	must(t, hop.Start())
	t.Cleanup(func() { _ = hop.Wait() })
	var hopURL string
	_, err = fmt.Fscanln(out, &hopURL)
	must(t, err)
	cluster.Await("hop")

	for status, ran := range map[int]bool{http.StatusOK: true, http.StatusConflict: true, http.StatusBadGateway: false} {
		var calls atomic.Int32
		bank := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			calls.Add(1)
			w.WriteHeader(status)
		}))
		defer bank.Close()
		var aborted *keelwright.AbortedError
		for end, heard := time.Now().Add(time.Minute), false; !heard && time.Now().Before(end); { // until the handler has made its call, and answered in its lease
			calls.Store(0)
			_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, hopURL+"/?"+bank.URL, nil)
				response, err := kwhttp.Client("hop").Do(request)
				if heard = err == nil && calls.Load() > 0; err != nil {
					return err
				}
				return response.Body.Close()
			})
		}
		if errors.As(err, &aborted); calls.Load() != 1 || errors.Is(err, keelwright.ErrEscaped) != ran || !ran && (aborted == nil || aborted.Unanswered != "bank") {
			t.Errorf("the bank answered %d calls with %d, and Run returned %v", calls.Load(), status, err)
		}
	}
}
