package server_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/server"
)

// Somebody with no credential must not be able to stop a process (SECURITY.md). The Helm chart's liveness probe gives
// /healthz three seconds, and Kubernetes kills an acceptor that has failed it six times.
func TestIdleConnectionsCannotFailTheLivenessProbe(t *testing.T) {
	t.Parallel()
	g := found(t)
	address := must(localcluster.FreeAddresses(1))[0]
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		check(server.Run(ctx, g.members[0].profile, server.Options{Metrics: address, Logger: slog.New(slog.DiscardHandler)}))
	})
	kubelet := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	probe := func() error {
		response, err := kubelet.Get("http://" + address + "/healthz")
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	g.await("the probe to pass", func() bool { return probe() == nil })

	for range 128 { // each asks one small question a second
		conn := must(net.Dial("tcp", address))
		defer conn.Close()
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				fmt.Fprint(conn, "GET /none HTTP/1.1\r\nHost: x\r\n\r\n")
			}
		})
	}
	failed := 0
	for range 3 {
		if err := probe(); err != nil {
			failed++
			t.Log(err)
		}
	}
	if failed > 0 {
		t.Errorf("128 connections with no credential made %d of 3 probes of a healthy acceptor fail", failed)
	}
}
