package main

import "testing"

// examples/harborline runs the agent and the conformance suite in earnest.
func TestAgentAndConformExplainMistakes(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.fails("agent", "--client, --service or both")
	s.fails("agent --client c/client.toml --listen 127.0.0.1:0", "listen on unix:PATH")
	s.fails("agent --client c/client.toml", "--client needs --socket")
	s.fails("agent --client c/client.toml --listen 0.0.0.0:0 --tls-cert a --tls-key b", "tls-client-ca")
	s.fails("agent --client c/services/yard.toml --listen unix:api", `this needs "client"`)
	s.fails("agent --service c/services/yard.toml", "url")
	s.fails("agent --service c/services/yard.toml --url http://127.0.0.1:0", "give --url unix:PATH")
	s.fails("conform unix:nowhere", "is the service running?")
	s.fails("conform unix:nowhere python3", "-- and its command")
}
