package library

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/agent/conform"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/localcluster"
)

const asApplication = "test-application"

// TestMain lets the test binary stand in for the reference library's test application.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == asApplication {
		fmt.Println(reference.RunTestApplication(context.Background(), os.Args[2], os.Args[3]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func TestTheReferenceLibraryConforms(t *testing.T) {
	binary, err := localcluster.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Binary: binary, Command: []string{os.Args[0], asApplication}, Logger: slog.New(slog.DiscardHandler)}
	logs, err := Run(t.Context(), cfg, func(r conform.Result) {
		if t.Log(r.Case); len(r.Failures) > 0 {
			t.Error(strings.Join(r.Failures, "\n"))
		}
	})
	if err != nil || logs != "" {
		t.Fatalf("the logs are in %s; the error is %v", logs, err)
	}
}
