//go:build linux && !race

package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

type object = map[string]any

func jsonOf(v any) string { return string(must(json.Marshal(v))) }

// partScript is the script of one part, like those of the audit.
func partScript() []object {
	return []object{
		{"do": "sql", "text": fmt.Sprintf("INSERT INTO counts VALUES ('%d', 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1", rand.N(20000))},
		{"do": "sql", "text": "INSERT INTO leased VALUES (1)"},
		{"do": "add", "text": fmt.Sprint(rand.Uint64())},
	}[rand.N(2):]
}

// Finding 23 in journal/audit-findings.md. The Flask application of the conformance suite gets its share of the audit's
// bookings. It must do no worse on several cores than on one. The rate is twice the audit's, since there are no faults here.
func TestAThreadedPythonApplicationKeepsUpOnSeveralCores(t *testing.T) {
	if err := exec.Command("/usr/bin/python3", "-c", "import flask, httpx, psycopg").Run(); err != nil || runtime.NumCPU() < 3 {
		notrun.SkipIf(t, errors.New("it needs three cores, and what sdk/python/prepare installs"))
	}
	const app = "../../sdk/python/conformance-app"
	status := string(must(os.ReadFile("/proc/self/status")))
	core := regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindStringSubmatch(status)[1]
	one := 1.0
	t.Run("control: on one core", func(t *testing.T) { one = loadPython(t, "taskset", "-c", core, app) })
	if one < 0.9 {
		notrun.SkipIf(t, errors.New("this machine is too slow for the load"))
	}
	t.Run("on several", func(t *testing.T) {
		knownbug.MayFail(t, "lang-12")
		if several := loadPython(t, app); several < 0.85 {
			t.Errorf("%.0f%% of the bookings committed, and at least 90%% with the application on one core", 100*several)
		}
	})
}

// loadPython returns the share of the bookings that committed.
func loadPython(t *testing.T, command ...string) float64 {
	const rate, seconds = 400, 15
	cluster, server := keelwrighttest.New(t), must(localdb.New(localdb.Postgres, "max_connections=200", "max_prepared_transactions=200"))
	t.Cleanup(func() { server.CloseOrKeep(t.Failed()) })
	db := must(server.Open(""))
	must(db.Exec(`CREATE TABLE counts (k text PRIMARY KEY, n int); CREATE TABLE leased (n int)`))
	db.Close()
	cluster.Serve(agreeable(t), "vessel")
	dir := must(os.MkdirTemp("", "")) // the path of a socket must be short
	defer os.RemoveAll(dir)
	config := Config{Client: cluster.ClientProfile("desk"), Service: cluster.ServiceProfile("yard"), Socket: filepath.Join(dir, "agent"), Postgres: server.DSN(""), Connections: 32}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { Run(ctx, config, slog.New(slog.DiscardHandler)) })
	cluster.Await("yard")

	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	url := "http://" + ln.Addr().String()
	ln.Close()
	app := exec.CommandContext(ctx, command[0], append(command[1:], config.Socket, fmt.Sprint(ln.Addr().(*net.TCPAddr).Port))...)
	app.Env = append(os.Environ(), "KEELWRIGHT_TEST_DATABASE="+config.Postgres)
	if err := app.Start(); err != nil {
		t.Fatal(err)
	}
	plain := &http.Transport{DisableKeepAlives: true}
	post := func(ctx context.Context, via http.RoundTripper, path string, body any) (string, error) {
		response, err := via.RoundTrip(must(http.NewRequestWithContext(ctx, "POST", url+path, strings.NewReader(jsonOf(body)))))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := post(ctx, plain, "/script", []int{}); err == nil {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
	client, joined := cluster.Client(), kwhttp.Transport("yard", plain)

	var committed, offered atomic.Int64
	book := func(ctx context.Context) {
		here, part, run := rand.N(4) == 0, rand.N(8) < 5, rand.N(2) == 0 // it makes a quarter, and has a part in five of eight
		ops := []object{{"service": "vessel"}}
		steps := []object{{"do": "step", "service": "vessel"}}
		if part {
			ops, steps = append(ops, object{"service": "yard", "payload": jsonOf(partScript())}), append(steps, partScript()...)
		}
		var err error
		var text string
		switch {
		case here && run:
			text, err = post(ctx, plain, "/client", object{"op": "run", "script": jsonOf(steps)})
		case here:
			text, err = post(ctx, plain, "/client", object{"op": "exec", "ops": ops})
		case !part:
			return
		case run && rand.N(2) == 0:
			_, err = client.Run(ctx, func(ctx context.Context) error { _, err := post(ctx, joined, "/script", partScript()); return err })
		default:
			_, err = client.Exec(ctx, []keelwright.Op{{Service: "vessel"}, {Service: "yard", Payload: []byte(jsonOf(partScript()))}})
		}
		if offered.Add(1); err == nil && !strings.Contains(text, `"error"`) {
			committed.Add(1)
		}
	}
	var calls sync.WaitGroup
	began := time.Now()
	for i := range seconds * rate {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / rate)))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 12*time.Second)
			defer cancel()
			book(ctx)
		})
	}
	calls.Wait()
	stop()
	_ = app.Wait() // it has been killed
	t.Logf("%d of %d committed; the application spent %v in the kernel, and slept %d times", committed.Load(), offered.Load(),
		app.ProcessState.SystemTime().Round(time.Second/10), app.ProcessState.SysUsage().(*syscall.Rusage).Nvcsw)
	return float64(committed.Load()) / float64(offered.Load())
}
